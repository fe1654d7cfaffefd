# The fault tests that changed in 0.4.0

A fault test may not be changed to make it pass, and its replacement must be as strict. This review of the changes since 0.3.0
is model-made, by a model that wrote none of them. It changed the tests that say "restored" or "fixed"; nobody has reviewed those edits.
A verdict rests on reading the diff, unless its row names a run.

## Simulator and fault suite

| test | verdict | evidence, and what was done |
|---|---|---|
| `SliceSimulationTest.spendsBudgetToLastPrice...`: a mean of four seeds | Weaker without need; restored | The file is 0.3.0's again. See [below](#late-grants). |
| `write-off` | As strict | It passes on real processes. A write-off that charges about half fails on `charged_micros`. One that also returns the shown amount fails on the exported adjustments. Both comparisons are exact. |
| `addedGatewaySendsNoBidWithoutAWitness`, `firstBidderOfACellWaits...`, `bidderWaitsForAWitnessWhoseConnectionWasReset`: deleted | Weaker without need; restored | They showed [a real regression](bugs/unwitnessed-bids-at-join.md), which is fixed. |
| `repeatedPacketLossAtTheGateway...`: deleted | Weaker without need; restored | It passes unchanged. |
| `joiningBidderWaitsForADelayedWitness`, `leaseClosesAfterTheGatewayHasLostAllOtherBidders`: deleted | Weaker, as designed | They still fail. The gateway reaches no other bidder, so the witnesses shrink to the floor at once, and no longer after 2 s. Losing that gateway and its bidder then leaves money in doubt. |
| `packetLossAtTheGatewayKeepsTheRemoteCopy`, `firstBiddersOfACellWaitForARemoteWitness...`: deleted | Weaker, as designed | They still fail. They have two zones, and the floor requires a second zone only with three. |
| `bidderOnItsGatewaysHostWaits...`, `ZoneLossLimitTest`: replaced by `FloorScenarioTest` | Stricter | Stalls last up to 8 s instead of 600 ms, and the cut-off zone passes. The zone case now needs three zones. |
| Three expected failures of `WitnessScenarioTest`: deleted | As designed | Two are the fault model. The third demanded a bid below the floor. |
| `FaultSimulation` and `SingleFault`: readiness | Weaker, as designed | A gateway below the floor must not bid. Where the floor allows every node, the check is the old one. `FloorChecker` is new, and checks each bid. |
| `FaultSimulation`: 27 scenario slots instead of 23 | Stricter in kinds | Each earlier scenario gets 15% fewer seeds of a run. |
| `MoneyChecker`: `as_of` | Weaker without need; fixed | It allowed for the lead of the product's own stamps, which only the clock scenarios bounded. Now every seed does, until its first clock fault. Stamps that lead by 500 ms fail 99 of 100 seeds instead of 11. |
| `MoneyChecker`: pauses and end times | As strict | The workload's ending edit is at 1 ms after the epoch, which it still covers. |
| `AdminCaller`: campaigns | As strict | The delays, duplicates and check are unchanged. |
| `AdminCaller`: tokens | Stricter for revocations; weaker, as designed, for creations | Two creations have no order once the server infers none. |
| `ClusterScenarioTest`: a slow gateway clock | As strict | The report is stale 2 s after the gateway's silence, and `as_of` has a new bound. One expected failure passes. |
| `UnreachableGatewayTest`, `cellOnOneHostBidsWithoutWitnesses` | As strict | The setup follows the floor, and the count follows the metric's new meaning. |
| History check | Stricter; weaker in one place, as designed | A 412 must have no effect, and a version is replaced once. An unacknowledged pause without a version may apply at any later time, so the reads of `edited-0` cannot show a lost resumption after one. The check of bids is unchanged. |
| `rotate-tokens` | Stricter | It no longer waits 1 s. |
| `simulator/mutate` | As strict | All 64 mutations apply and compile. They were not run. |
| `bin/test`, `.ci` | As strict | `--quick` is an option, and lists what it skips. `.ci` only installs one more package. |

## Unit tests

| test | verdict | reason |
|---|---|---|
| `AbandonedWriteTest` | Stricter for acknowledged writes; weaker, as designed, for refused ones | It has 60 races, including the proxy that was an expected failure. Only an acknowledged write defeats an older one now. No test is left for the order of pipelined admin writes. |
| `AdminApiTest` | Stricter | Every shortened end time waits. The deleted delayed raise is in `AbandonedWriteTest`. |
| `ReportAgeTest`, `ReceiptLossTest`, `RestoreChangesTest`, `RestoreSettlementsTest` | As strict | They follow the new rules: 503 for a change that no gateway has, and a stale report for such presumed spend. |
| `ReceiptArchiveTest` | Stricter | The refusal stays, and foreign objects must survive a prune. |
| `ReceiptsIT`: written-off lease | Weaker, as designed | An export writes nothing, so it waits for the leader to record the receipts. |
| `ExportGapTest`, `ReopenedPeriodTest`, `FinalDayApiTest`, `BackupForwardingTest`, `ReportCommitSignalTest`, `BidderTokenIT`, token file and arrival time tests | Deleted with their mechanisms | Only their names were compared with those of `PruneDigestTest`, `ExportBarrierTest`, `ClosedDayTest`, `ReceiptBackupTest` and `TokenIT`. |

## Expected failures

Each of the 18 was run without its annotation.

| test | finding |
|---|---|
| `restoresPauseThatNoGatewayCouldStore` | Its statement was false, because that pause gets 503. It is now `restoresPendingPauseOnlyAfterItsRepetitionIsAcknowledged`. |
| `keepsPresumedSpendThatNoGatewayHasStoredYet` | True and documented, but its offer was never sent. It is now `chargesUncopiedPresumedOfferOnlyIfLogHasIt`, which also requires the charge of a sent one. |
| `restoresPauseThatOnlyEarlierReleaseHasApplied` | It failed for another reason: its setup got 503. It is now `asksToRepeatPauseThatOnlyEarlierReleaseHasApplied`. |
| The other 15 | Each fails at an assertion of its stated limit, which the known issues or the fault model list. |

## Late grants

The test allows 6 bids funded by late grants, and seed 1 had exactly 6 in 0.3.0. With ledger time and the floor it had 7.

| seeds 1 to 250 | mean count, with its standard error | seeds over the limit | seeds that leave a whole price |
|---|---|---|---|
| 0.3.0 | 3.48 ± 0.13 | 27 | 1 |
| 0.4.0 | 3.53 ± 0.14 | 27 | 2 |

So the product is no worse; the random draws had moved. After the fix of the joining witness, which was made for its own reason,
seed 1 has 6 again. That is chance: about one in nine changes that move the draws will fail this test. Compare the distributions then.
A separate random stream for time stamps was not tried, because a change of the start's timing moves the draws too.
