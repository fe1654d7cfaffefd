# A decrease that got 409 cut the budget to the spend

**Found by** three independent tests, by models: of the admin API, of the escrow, and with recorded histories.

**Symptom.** Spend passed a decrease during the recall, while any other write reached the campaign. The 409 said "the change is
not in effect", but a budget of 1,000 USD had become the spend, and the other fields of the write stayed.

**Cause.** The ledger bound the budget at the spend, and left the reversal to the API, which skipped it after any later write.

**Fix.** The ledger keeps an undo record for each write behind a pending decrease (`DecreaseLog`). When spend passes a budget, it
restores the newest state whose budget holds, audits that, and records which versions it refused. A write without a budget is
applied to the undo records too, so it survives. The API only reads the outcome. Before it answers that a decrease stays pending,
it commits `KeepDecreases`, so such a decrease still binds at the spend and never returns to the higher budget.

The two prices, the two dates and the creatives each count as one field, because they are valid only in combination.

**Tests.** `RefusedDecreaseTest`, which also replays entries of format version 2.

**Cost.** The ledger's format changes, and it holds the previous definition while a decrease is pending. A 503 for a pending
decrease needs one more commit, so without a quorum it can take 10 s instead of 5 s.
