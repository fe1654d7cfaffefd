# The wallet refused grants while other gateways held the money

**Found by** an independent check of clients' records, by a model.

**Symptom.** With four gateways and a deadline of 250 ms, 14 and 23 of 300 budgets of 40 bids got `budget` with over 5% left.
Release 0.1.0 had none.

**Cause.** Once the wallet's own quarter was granted, it refused at once, and hid the campaign in every cell without a slice,
although a recall takes about 25 ms.

**Fix.** Gateways state whether their deadline is at least 50 ms. If all do, the wallet counts the cells' balances as grantable,
defers the request, recalls urgently, and retries at each committed return and tick. The same case then had 0 of 300 in three
runs.

**Failed attempt.** Keeping three quarters of the remainder at the wallet, without deferring, still failed 2 of the 6 cases of
`SmallBudgetTest`. The release fails 3, and deferring none.

**Other workloads.** One seed each of `cascade`, `uneven`, `flash_5` and `floors` ran on the networks `uniform`, `tunneled`,
`congested` and `stalling`, with 8 cells, 20,000 requests/s and a 100 ms deadline. The old policy and the larger share missed
nothing. Deferring missed 2 impressions, in the tunneled cascade (0.02% of one campaign).

**Test.** `SmallBudgetTest`. Its case with a 10 ms deadline is expected to fail, because a recall needs a report and its commit.

**Cost.** A request for a campaign's last bids can take up to half its deadline longer, and so can other grant requests of its
cell, by up to 25 ms. `CellHello` has one more field.
