# Review of the test changes for the new data path

A fault test's limits, timing, workload and seed may not change to make it pass. This is the independent check of every
change to an existing test, checker or harness since 6e4292c0, which covers the embedded bidder, the workers, pricers,
standing slices and followers' grants. Figures come from shared CPUs.

## Weaker, and restored

| file | what was lost | now |
|---|---|---|
| `FloorChecker` | It never saw the drop of an embedded bidder's offer, so the floor of stored receipts was unchecked on the default path | It checks each release that goes to a witness, and the end of a closed stream's copies. A mutant that releases decided offers early fails at seed 4 |
| `LeaseChecker`, `GatewayProcess` | The lease was checked at the handover, but a worker writes later | A permission must expire within the lease. The new mutation `delivery-lease-expiry` fails at seed 199 |
| `FaultSimulation` | Zones and followers' grants both followed `seed % 4`. No seed had zones without followers' grants, as every small cluster does, or the reverse | Followers' grants follow `seed % 7`. `FaultSimulationTest` also requires embedded bids and followers' grants |
| `ResponsePreparationTest`, deleted | Nothing checked that an oversized or unrenderable response is not charged, or that the flush precedes the outcome | Three tests in `ResponderTest` |

The product passed all of them unchanged.

## Limits, timing or checks changed

| file | change | verdict |
|---|---|---|
| `ZoneScenarioTest.repeatedPacketLoss...` | The zone is lost 700 ms after the last outage, not 200 ms | The old test was wrong, and the new one is as strict about its subject: it fails without the product's fix. See below |
| `LeaderReachabilityTest` | A slow leader is replaced within 11 s, not 2 s, and only at a deadline that it would miss | A looser limit for a changed requirement: a healthy fleet keeps its leader, and the manual states 8 s. Three cases that forbid a transfer were added. The tests of an unreachable leader are unchanged |
| `TimeChecker` | After a correction of ledger time, a recovered receipt may be ahead of the true time | The old check was wrong, because a correction changes no receipt. The exception covers only the identical receipt of a bid that was sent while the clocks were wrong, and its adjustment |
| `RoutingScenarioTest` | Batches of 256, not 128, and 1,600 a second, not 2,000 | As strict: exact values of the new batching rule |
| `MemoryGrantTest`, `HedgedRetryTest`, `SlicePolicyTest`, `CellWalletTest`, `WalletFixture` | One more commit, one poll fewer, new arguments | As strict: the assertions are unchanged |

The zone test still fails with its old timing, so it was run on 30 scheduler seeds. Its cluster has two zones and therefore a
floor of two hosts: while a retransmission is outstanding, the copies may be in one zone. The old test passed by its seed.

| extra wait | seeds that pass at 6e4292c0 | now |
|---|---|---|
| 0, the old test | 6 | 13 |
| 250 ms | 9 | 29 |
| 500 ms, the new test | 9 | 29 |

The one failing seed was not examined.

## Removed with the mechanism

| test | what users saw | what tests it now |
|---|---|---|
| `BlockedResponseTest`, `BidConnectionTest.unblocksResponse...` | A pipelined bid is charged only if it is written | `ResponderTest.pipelinedBid...`, `delaysRefusalUntil...`, `DeliveryTest` |
| `ResponsePreparationTest`, the deadline case | No bid after the deadline | `ResponderTest.writesNoBidAfterItsPermissionHasExpired`, `DeliveryTest.voidsExpiredDeliveryAfterTheDeadline` |
| `ShedQueueTest` | A refused request gets one answer, in time | `ResponderTest.sendsDelayedRefusalAfterItsDelay`, `WorkerAdmissionTest` |
| `InFlightLimitTest` | Overload is refused, and one stall is no overload | `CellAdmissionTest`, `WorkerAdmissionTest`, `PricerScenarioTest.threefoldOverload...` |
| `LoopPacerTest`, `RoutingScenarioTest.eventsAreDelayed...` | A lone request does not wait | `RoutingScenarioTest.isolatedRequestDoesNotWaitForABatch` |
| `RoutingScenarioTest`: the large request, and the short pause at a high rate | Requests avoid a busy bidder, and traffic does not move needlessly | `PricerScenarioTest.requestsAvoidTheBidder...` and `lightLoadStaysOnOneBidder...`, whose bidders have a service time |

## As strict, or stricter

| file | reason |
|---|---|
| `MoneyChecker` | It checks a pause at the write too, and pools |
| `DurabilityChecker` | Standalone streams are unchanged. An embedded stream's loss is excused only after more crashes than a standalone one's |
| `SingleFault`, `DoubleFault` | They select the same standalone streams as before. The limits for the lease cover its embedded stream |
| `MixedFaults`, `RandomWorkload`, `SyntheticMatcher`, the other classes of `simulator.cluster` | Additions |
| `NetworkProfile`, `PacketQueue`, `SimulatedNode`, the `Slice*` classes, `AuctionOracle` | `tunneled` counts more packets, and `congested` the same. Misses in a leader's stall are shown, and still count. The old slice tests still run standalone bidders |
| `simulator/mutate` | Patterns follow renamed code, and every one matches. `AllowanceTest` now catches `allowance-limit`, which 1,000 seeds miss before and after. See below |
| `Scenarios`, `Setup`, `Target`, `TestCluster`, `FaultInjector`, `Node`, `ScenarioChecker` | No scenario, duration or limit was removed or changed |
| `AnswerChecker`, `BidResponseParser`, `Bid`, `RecordEntry`, `VerifierTest`, `LoadGeneratorTest` | The hash also covers notice URLs and native assets. Only the bid id and the cachebuster are normalized |
| `ArchitectureTest` | It allows `URLEncoder`, which is pure, and the clock in `SequenceLock`, which one thread never reaches. `protocol.cell` may use `protocol.bidder`, which embedding needs |
| `CodecContract` | It ignores `AuctionRequest.ranking`, which is never encoded |
| `CampaignIndexPropertyTest` | Its generator moved to `RandomMarket` with the same values. Partial edits and a leak check were added. Native creatives are in `NativeAuctionTest` only |
| `GrantRouteTest`, `WithdrawalScenarioTest`, `HoldingsTest`, `Http1DecoderTest`, `TransportTest`, `WarmUpClusterTest` | More cases. A client of another version is refused only if no version is common, as rolling upgrades need |
| `ClusterIT`, `LoadBalancerIT`, `EmbeddedBidderIT` | They name the sizes that were the default when they were written. The first two run standalone bidders |
| `bin/test`, `.ci/run` | More checks. The history check's failure passes through `xargs` |
| The other tests of `admin`, `auction`, `node`, `protocol` and `receipts`, and the two files of format checksums | Renamed types, new arguments and new formats |

Two seeds of three now embed a bidder, which could hide a fault of the standalone path. So 37 of the 44 older mutations that seeds must catch
were run on up to 300 to 1,000 seeds. 27 were caught. The other 10 survive the same number of seeds at 6e4292c0 too, so there is no sign of a loss.
`simulator/mutate` was not run at its default of 100,000 seeds.

## What the fault scenarios run

- Every scenario still fails the nodes that it names. Those that need a standalone bidder with offers turn the embedded one off, or lack its third witness.
- In `three-zones-pause-bidders-...` and `three-zones-partition-stores-...` the embedded bidder serves. Their gauges still prove the state that the names describe.
- **Most scenarios with local durability do not run the default data path**, because their cells have two bidders. That includes the disk faults, `kill-all`, `rolling-restart` and the history check.
  With three bidders and the embedded one serving, `kill-all`, `restore-gateway` and `damage-and-destroy-gateway-and-bidder` passed their safety checks once.
- A gateway has worker threads from three CPUs on, and the suite gives a scenario four, so every scenario runs them. Two were seen on three CPUs. Nothing asserts it:
  with fewer CPUs the suite silently tests one thread. Workers match requests only where the embedded bidder serves.
