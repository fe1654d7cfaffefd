# A budget changed without an audit entry or a new entity tag

**Found by** an independent test of the admin API, by a model.

**Symptom.** Spend passed a decrease that had got 503. The campaign showed 2,452,501 and then 2,525,000 micros under one `ETag`, and
the next audit entry had the wrong old value.

**Cause.** `BudgetChanges` set the requested budget directly.

**Fix.** It calls `CampaignTable.storeVersion`, as every edit does. The entry has the token of the decrease.

**Test.** `RefusedDecreaseTest.auditsBudgetThatBindsAtSpendAfterStatus503`.

**Cost.** `LowerBudgets` carries a time.
