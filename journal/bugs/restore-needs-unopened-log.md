# A restore demanded a log that was never opened

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A gateway once started with a full disk, and sent no bid. Every later restore of an earlier backup was refused.

**Cause.** Each failed attempt left an empty directory, which looks like a deleted log.

**Fix.** A log that cannot be created removes its directory. A restore also needs no log of a lease that the membership shows to have had no stream.

**Test.** `RestoreEvidenceTest.needsNoLogOfLeaseThatHadNoStream`.
