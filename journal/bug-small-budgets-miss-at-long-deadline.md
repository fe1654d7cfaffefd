# Small budgets missed impressions at a 100 ms deadline

**Found by** an independent test of the funding fixes, by a model, which saw one miss with floors. A code review, by a model, found
the last cause below. `SmallBudgetScenario` then showed misses on 48 of 300 seeds.

| cause, from traces | fix |
|---|---|
| A bidder's grant took the last price. The announcement of that exhaustion overtook the offer, so the gateway funded the runner-up. | A candidate stays grantable until the bidder's request is answered. |
| Deferred requests claimed money that turned out to be spent, and a cheaper request was refused meanwhile. The asking cell's reserved money did not count. | Claims refuse nothing while over 2.5% of the budget is left. They only size the recalls, those of runners-up included. |
| Cells kept recalled money as fallbacks, and took 25 ms to report that they had none. A cascade's recalls ran one after another. | With a long deadline, a recalled cell reports at once and keeps no extra money. An offer that loses its fallback asks again. |
| A deferred batch delayed the cell's next one by 25 ms, and no second auction began after half of the deadline. | The wallet acknowledges a deferral, which cuts the delay to 5 ms. An auction can begin until 25 ms before the deadline. |
| A cell paid for an offer whose grant was on its way, which hid that price from the wallet. | With a long deadline, the offer waits for its grant. |
| The wallet deferred a request beyond its `tmax`, although it could have funded a runner-up. | Each grant request states how long it can wait. |

**Failed attempts.** The first and last fixes alone left 26 of 300 seeds, and 16 of 500 with the second. A delay of 5 ms for every
batch overloaded the `congested` leader: two cascades missed 625 and 3,249 impressions instead of none.

**Tests.** `SmallBudgetTest`, `PredictedReceiptTest.awaitsTheBiddersGrantAfterTheExhaustionThatItCauses`.

**Cost.** 8 bytes per grant request. Near a campaign's end more requests wait, for up to two thirds of their timeout at 100 ms,
and cells report more often.
