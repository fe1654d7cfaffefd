# The campaign list showed stale spend as current

**Found by** an independent test of the admin API, by a model.

**Symptom.** 15 s after a cell was paused, the spend report got 503, but `delivery` showed 2,475,000 micros of 2,505,000 with no mark.

**Cause.** The list read the account, and not the spend report with its `as_of`.

**Fix.** It uses the report. A stale figure has `"stale": true` and no rate, and `campaign list` marks it.

**Test.** `AdminApiTest.marksStaleSpendInCampaignList`.

**Cost.** None.
