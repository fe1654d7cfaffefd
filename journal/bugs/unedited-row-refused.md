# An unedited exported row refused the whole import

**Found by** an independent test of the auction and the admin API, by a model.

**Symptom.** An outdated unedited row got 409 instead of being skipped if its price was at its maximum, and `--overwrite` did not restore
that maximum. One with a CPM above 1,000 got 400 after the price had been lowered.

**Cause.** Both the meaning of a maximum that equals the price, and the need for a confirmation, were decided from the stored campaign
alone, before the row's version was looked at.

**Fix.** The version is consulted first. A row whose checksum matches with a set maximum has one, and a row that is skipped needs no
confirmation. A row that is applied, as with `--overwrite`, still does.

**Tests.** `CampaignEditApiTest.recognizesUneditedRowWithPriceAtMaximum` and `requiresNoConfirmationOfSkippedRow`.

**Cost.** Such rows are encoded once more. A row that is both edited and outdated still has no set maximum after `--overwrite`.
