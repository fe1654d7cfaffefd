# A campaign with a placeholder's id blocked a restore

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A backup that had `lost-campaign-1` at another index could not be finished, with any option.

**Cause.** The placeholder's id was assumed to be unused.

**Fix.** It gets the first unused numeric suffix.

**Test.** `RestoreEvidenceTest.choosesUnusedIdForPlaceholder`.
