# A pause was refused because of a budget

**Found by** an independent test with recorded histories, by a model. The same refusal of a CSV row without a budget was
suspected from reading, and an independent test of the admin API reproduced it.

**Symptom.** Just after a decrease that spend had passed, up to 61 of 600 pauses got 409, and the campaign stayed active.

**Cause.** A pause and a CSV row wrote back the budget that they had read, and were judged by it.

**Fix.** A change names the fields that it keeps (`CampaignField`). One that keeps the budget is neither checked against the spend
nor waits for another write's decrease.

**Tests.** `RefusedDecreaseTest.acknowledgesPauseIfBudgetBindsAtSpendJustBeforeIt` and `acknowledgesAndKeepsCsvRowWithoutBudget`.

**Cost.** The ledger's format changes.
