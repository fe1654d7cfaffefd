# Small budgets missed impressions at a 100 ms deadline

**Found by** an independent test of the funding fixes, by a model, which saw one miss with floors. A code review, by a model, found
the sixth cause below. `SmallBudgetScenario` then showed misses on 48 of 300 seeds.

| cause, from traces | fix |
|---|---|
| A bidder's grant took the last price. The announcement of that exhaustion overtook the offer, so the gateway funded the runner-up. | A candidate stays grantable until the bidder's request is answered. |
| Deferred requests claimed money that turned out to be spent, and a cheaper request was refused meanwhile. The asking cell's reserved money did not count. | Claims refuse nothing while over 2.5% of the budget is left. They only size the recalls, those of runners-up included. |
| Cells kept recalled money as fallbacks, and took 25 ms to report that they had none. A cascade's recalls ran one after another. | With a long deadline, a recalled cell reports at once and keeps no extra money. An offer that loses its fallback asks again. |
| A deferred batch delayed the cell's next one by 25 ms, and no second auction began after half of the deadline. | The wallet acknowledges a deferral, which cuts the delay to 5 ms. An auction can begin until 25 ms before the deadline. |
| A cell paid for an offer whose grant was on its way, which hid that price from the wallet. | With a long deadline, the offer waits for its grant. |
| The wallet deferred a request beyond its `tmax`, although it could have funded a runner-up. | Each grant request states how long it can wait. |
| In a full-size cascade, each campaign needed a second recall, for the 2.5% that the first had left. Requests queued for 50 ms, and the oldest gave up. | A campaign that deferred requests wait for keeps no such share in the cells. |
| An offer lost one fallback after another to recalls, and asked again behind newer ones. | Its second request lists every candidate. |
| An old deferred request held the cell's next batch for 25 ms, once a newer batch was answered. | Every deferred request holds it for 5 ms. |
| Three recalls in a row each waited for the leader's tick. | The first deferred request starts its recall at once. |
| With floors, the wallet passed over a claimed remainder, which the cell then paid from its slice. The unused grant hid the runner-up's money. | The offer takes that grant. |

**Failed attempts.** Listing eight more candidates in every request left grants unused, and one campaign missed 62%.
The first and sixth fixes alone left 26 of 300 seeds, and 16 of 500 with the second. A delay of 5 ms for every
batch overloaded the `congested` leader: two cascades missed 625 and 3,249 impressions instead of none.

**Tests.** `SmallBudgetTest`, `DeferredGrantTest`, `PredictedReceiptTest.awaitsTheBiddersGrantAfterTheExhaustionThatItCauses`.

**Results.**

| run | campaigns that broke P5 |
|---|---|
| `SmallBudgetScenario`, 20,000 fresh seeds | 0 |
| `uniform`, 8 cells, 20,000 requests/s: 20 seeds of each workload at 10 ms, and 245 runs at 100 ms, both before deferrals were acknowledged; then 18 cascades at 100 ms | 0 |
| Full-size `uniform` cascades at 100 ms | Seed 44001: 13 at first, 1 after six fixes, and 0 after all but the last, as on seeds 44002 to 44004. 27% of its bids took over 50 ms, and then 0.02%. |
| Four full-size `uniform` cascades at 10 ms | 1 (3.0%, seed 44004). It was the last campaign, and missed 7 requests of the traffic's last 0.2 ms. Other cells held 15% of its budget, which no later request spent. |
| Real processes at 100 ms: 4 gateways on 4 CPUs of a busy machine, up to 1,500 requests/s, counting any miss | After six fixes: 1 of 428 under local durability, and 0 of 445 under quorum. After all: 0 of 465 under local, and 2 of 472 and 0 of 417 in two runs under quorum. |

The real misses are not traced. The first was the last price of a budget of five, with floors, and no stall was measured. It fits the last cause
above. The two under quorum were in bursts in which other requests timed out, on a machine with a load average of 90. Earlier real runs had misses in
6 of 1,030 campaigns, all beside answers that took over 80 ms.

**Not fixed.** At 10 ms a recall cannot finish, so only money at the wallet helps a cascade's last campaign. A wallet that keeps half of each budget
passed seed 44004, and doubled the on-demand bids to 34%. It was not adopted, because it [triples the misses](../slice-recalls.md#rejected) of a `tunneled` cascade.
`refusesNoRequestThatTheBudgetCoversWithinTenMilliseconds` and `refusesNoRequestOfABurstOnManyGatewaysWithinTenMilliseconds` are expected to fail.

A trace of seed 44004 shows that the grants would have been late. No process stalled. The campaign had 270 prices, 200 in the cells and 70 at the wallet.

| ms after the traffic's end | event |
|---|---|
| -0.15 to -0.06 | The 7 requests that will miss are sent. Their deadline is at 9.9. |
| 2.9 | The wallet makes the campaign's first grant. |
| 4 to 7 | All 230 bids are sent, 160 from slices and 70 on demand. Other cells keep 40 prices. |
| 5.1 | The wallet has granted its last price, and refuses the rest. The runner-up bids. |

A recall needs a round trip (2 ms) and a commit (5 ms), and the grant 1 ms more. One that began with the first grant would reach the gateway at 10.9, and one that
began with the first refusal at 13.1. Earlier campaigns of a cascade pass because requests of the next milliseconds spend what the cells keep.

**Earlier observations.**

- An ended campaign that held one price fits [this bug](ended-campaign-keeps-slice.md).
- Stalls on a budget's last cents fit late grants: the wallet keeps the last price unless every cell's grants are late.
  A test in `SmallBudgetTest` that is expected to fail shows this, and another a stalled gateway.
- The throttle that was suspected of [misses after a leader's disk stall](../stalls.md) was deleted in `69ece91`. From 1 s after each of four pauses of a
  real leader, for 0.2 or 3 s, none of 369 campaigns missed at 100 ms. In one run of two cascades at 250 ms, the leader's syncs blocked for 1.5 s and
  for 5 s. All 505 misses were in one second of the longer block, when the leader was replaced, and none followed a release.

**Cost.** 8 bytes per grant request. Near a campaign's end more requests wait, for up to two thirds of their timeout at 100 ms,
and cells report more often. A full-size cascade at 100 ms funds 51% of its bids on demand.
