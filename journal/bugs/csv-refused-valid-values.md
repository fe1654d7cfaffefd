# CSV refused values that the API accepts

**Found by** an independent test of the admin API, by a model.

**Symptom.** An unedited export with a code of 10 digits got 400, as did the end date 9999-12-31.

**Cause.** Integers had at most 9 digits, and that day ended after the latest valid time.

**Fix.** CSV and the options read every positive 32-bit code, and that day ends at the latest valid time.

**Test.** `CampaignCsvTest.readsLargestCodeAndLastEndDate`.

**Cost.** None.
