# Review of the test changes that came with pacing

A fault test is never weakened, and someone who did not write a change to one checks it. This review covers the changes since a7f628bc.
Its runs used two shared CPUs. **It ran no scenario of the fault suite, and not the history check**: their rows rest on the source.

## What was too weak

| Check | Problem | Change |
|---|---|---|
| P4's limit on refused reports | The default cluster went from three gateways to two. `verify` doubles the limit if "half or more" of the gateways are cut off, so it rose from 2 s to 4 s in `partition-gateway` and `partition-gateway-inbound`, although no limit was edited. The suite's own `reports_ms` stayed at 2 s | The wallet delays a fence only if *more* than half are silent, so the verifier and the manual were too lenient. Both now say that. `FenceRuleTest` shows the wallet's rule with two cells, and two new rows of `VerifierTest` failed before the change |
| P5 of a short flight | A paced campaign had a miss only with 100 prices plus 2 s of its rate. The burst is 2% of the flight, so **a flight under 100 s was never judged, whatever its budget**. Delivery judges it only with four times its rate in demand | The rule counts the money that was released 2 s earlier, which judges every second that it judged before. Three small simulations judge 1.6 to 2.7% more impressions, and six have no miss. The published runs at full size predate this |
| The fixed seeds | Nothing failed if no seed delivered a batch, which is now the gateway's main path | `FaultSimulationTest` requires it |

## Files that lost lines

`bin/test` and `.ci` did not change.

| File | Change | As strict? | Evidence |
|---|---|---|---|
| `fault-suite/history/cluster.py` | Six bidders instead of four, so that embedded bidders serve. Only bid requests use the bid token | Yes, on another path. Each round now starts on the embedded bidder, and standalone ones serve only after a bidder's fault | The checker, the faults and their durations are unchanged. The seed draws from six bidders, so its faults differ. The wait before each round fails on its timeout |
| `Setup.java` | `DEFAULT` and `NEXT_BUILD` have two cells of three bidders. `STANDALONE` is the former default. `THREE_GATEWAYS` and `PACED` are new | After the fix of P4, yes. See [coverage](#coverage-of-two-gateways) | Every other setup keeps its three gateways, bidders, witnesses and embedding |
| `Scenarios.java` | Scenarios are divided among the setups. `quorum-rolling-restart` is standalone | Yes | Each former name remains, with its script, duration and limits. All faults of two gateways keep three. One scenario is new |
| `Scenario.java` | Adds the paced phase for `PACED` | Yes | The seed, the rate and the three other phases are the same |
| `ScenarioChecker.java` | Adds Delivery, and for `PACED` P6 and Release | Stricter | Edits is still required |
| `Target.java` | A comment | Yes | No code changed |
| `TestCluster.java` | Node counts come from the setup. It requires embedded auctions and workers before the fault | Stricter | The deadline and the timeouts are the same |
| `WitnessFaults.java` | A wait moved to `TestCluster` | Yes | The same loop |
| `models/check-follower-grants` | Its body moved to `check-switches` | Yes | Run: safe in 2,863,010 states, and unsafe without each of 7 rules. `check-daily-budget` too, with 112,306 states |
| `simulator/mutate` | Two patterns follow moved code, and 24 mutations are new. Five older ones name a test instead of seeds | Yes | See [mutations](#mutations). Each of the five is caught by its test |
| `GatewayProcess.java` | Some ranked requests go in batches, within 1.5 ms | Yes, but every embedded seed does something else | Batched callers pass through the same `CheckedCaller`. By the author's count, 6% of the bids go in batches, mostly of one request |
| `FaultSimulation.java` | 4 of 11 seeds are paced, with one more checker and progress condition. 2 of 17 send bursts | Each seed, yes. The 500 fixed seeds have about 320 unpaced ones | The other checkers and timeouts apply to all seeds |
| `RandomWorkload.java` | Pacing, bursts, and `with` methods instead of a constructor | Yes | Without pacing or bursts it makes the same draws. A first, faster form of the bursts [failed 22 seeds](bursty-seeds.md) on refused decreases, and the new traffic was changed, not the check. The last phase removes pacing, so every budget must still be spent |
| `SyntheticMatcher.java` | A refusal for lack of released money is no exhausted match | Yes | It follows the product's rule that such a campaign gives `no-match`. Exhausted campaigns count as before |
| `AuctionOracle.java` | Applies the pacing checks. Counts any outcome | Stricter | Lost requests are counted as before |
| `SharedIndex.java` | Filters paced refusals outside the shared index | Yes | An unpaced campaign has no such refusal. The real index has `CampaignIndexPropertyTest` for them |
| `SliceResult.java` | More targets for paced workloads | Stricter | No existing limit changed |
| `SliceSimulation.java` | Paced workloads start at a fixed time | Yes | Other workloads do not wait |
| `SliceWorkload.java` | Adds `PACED` and `MIDNIGHT` | Yes | They come last, so `hasOnlyZipfDemand` is unchanged |
| `FaultSimulationTest.java` | Requires a completed daily budget, and batches | Stricter | Still seeds 1 to 500. Run |
| `SliceSimulationTest.java` | One test excludes the two new workloads, which have their own | Yes | That test requires all of their targets. Run. Like its neighbors, it uses standalone bidders. With embedded ones, 1 of 6 seeds had 3 `budget` no-bids in 30,000 requests, which misses the target of under 0.01% |

### Coverage of two gateways

Gained: the embedded bidder, which is the product's default and served before the fault in none of the default scenarios, and a replica as a gateway's second backup.

| No longer in the default scenarios | Still in |
|---|---|
| Two surviving cells that compete for a lost gateway's money and bidders | `quorum-*`, `embedded-*`, `two-witnesses-*` and the standalone scenarios |
| A fault of only a gateway or only the leader, with standalone bidders and local durability | `wipe-gateway`, `partition-gateway-outbound`, `fill-leader-disk`, `*-gateway-and-bidder` and `*-leader-and-bidder`, but no plain kill or pause |
| A drain of each node with three cells and local durability | `https-rotate-certificates` restarts one node of each role |
| A rolling restart with embedded bidders and quorum durability | Nowhere on real processes |

Running both variants of each would add about 30 scenarios to a CI run that takes 27 of its 30 minutes, so the division stays.

## Other tests

| Test | Change | As strict? |
|---|---|---|
| `RestoreSettlementsTest`, after the loss of the only gateway | Checks the report, without reconciling receipts | Yes. The test was one commit old, and its first form could not pass, because no store runs. It now omits `allow_stale`, which is stricter. The *promise* changed, and the manual says so: a restore before any gateway returns can lower a report that was current |
| `CutoffListTest` | Became `AdmittedRequestsTest` | Yes: the same 40,000 steps across the clock's overflow, with removals in random order |
| `CpuLayoutTest` | Deleted with `--pin-cpus` | Its subject is gone |
| `SlicePolicyTest` | A cap of 600 prices instead of 750 | Yes: an exact value of a changed policy |
| `ReceiptBackupTest` | Receipts of 800 KB instead of 300 KB | Yes for its rule, since one receipt must fill the larger batch |
| `UpgradeIT` | Ignores `today_spent_micros` | Yes: old releases have no such field |
| `ReportAgeTest` | Takes one sample instead of starting a timer | The assertions are the same |
| `ArchitectureTest` | `raft` may use `os` | One more edge, to a lower layer |
| `AdminApiTest`, `CampaignListTest`, `ListApiTest`, `VerifierTest`, `PackageIT`, `PricerIT`, `CampaignIndexPropertyTest` | New fields and checks | As strict or stricter |
| `benchmarks/wallet-ceiling` | Grants go to added tiny budgets that followers serve, and stores refuse connections | **Its figures before and after are of different workloads.** Grant p99 of 29 and 5.4 ms compares the leader with followers, and the later run lacks failing handshakes that took 9% of a replica. [Its journal](wallet-ceiling-0.4.md) states both changes |

## The pacing checks against their targets

| Target | Check | Difference |
|---|---|---|
| A day's bids never exceed its budget | P6 | Exact for receipts. Received bids omit 500 ms after midnight and 100 ms before it |
| Not ahead by over 2% or two prices | Release | One price and 100 ms of the rate. After a midnight, two prices and the burst |
| Not behind by over 2% or two prices | Delivery | Stricter for flights over 50 minutes. **Looser for those under 51 s** (1 s of the rate), and a day may lag by 5 s of its rate. So a simulation of 20 s tolerates 6 to 7% |
| 99% spent by the end | Delivery | The same, but only for flights of 50 s or more. No simulation or fault scenario in CI has one |
| A bid within 5 s of midnight | Delivery | The same, for campaigns with four prices of demand in every second |
| No late answers from midnight | None | Read from the timeline |

Delivery ends a period at its first fault, so the paced fault scenario does not judge the schedule after recovery, and CI's `--safety-only` skips Delivery.
The simulator's progress condition covers recovery, but trusts the ledger's figure of released money.

**The exemption hides no unpaced campaign.** Only a campaign with release periods has exempt seconds, a `no-match` with an eligible unpaced campaign is still a wrong answer, and exempt wins
leave the denominator too. An `asap` campaign is exempt below 100 prices or 5% of its daily budget. An even one is always exempt if its burst is under 100 prices: over a month, that is
a budget under 4.3 million prices, or 10,800 USD at a CPM of 2.50. Only Delivery judges those.

## Mutations

All 120 patterns match the source, so none needed a repair. 114 were compiled and run against the built classes. The six that came last were not.

| Mutations | Result |
|---|---|
| 47 that name a test | All caught. Each of their 20 test classes passes without a mutation |
| 67 that rely on seeds, with 200 seeds each (500 for the first 14), before the bursts | 54 caught |
| The other 13, with some unit tests of `protocol` | 9 caught. `embedded-never-shrinks` was not tried in this way |
| Not caught in these runs | `node-removal` (500 seeds), `pool-reservation`, `unused-grant-reported` and `embedded-never-shrinks` (200 seeds) |

`simulator/mutate` allows 100,000 seeds, so the last row shows no regression. Nobody compared the seeds needed before and after these changes, and clusters of one gateway now make fewer grants.
