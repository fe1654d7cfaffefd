Superseded by [standing slices](standing-slices.md), as far as it concerns dense holdings and first slices.

# The wallet at 128 cells, 400,000 campaigns and 8,000 bidders

**Method.** `WALLET_COUNT=1 benchmarks/wallet-ceiling --cells 128 --bidders 8000 --campaigns 400000 --rates 1000000`, with a
sampling profiler. The replica and the generator shared three CPUs of a busy 32-core machine, so only CPU times mean much.
"Loop" is the CPU use of the ledger's thread. Budgets never run out, and the cells take no catalog. A figure is from one run
unless it is a list. Steps that share a row were not measured apart.

## Bottlenecks, in the order found

| | bottleneck | change | effect |
|---|---|---|---|
| 1 | Two statuses a second from each bidder, and a pass over all bidders every 50 ms | A serving bidder is silent, and the pass runs only after a change. Idle pings slow from 0.5 s to 5 s as connections grow | 16,000 messages/s fewer, by arithmetic; the leader gets 5,000 |
| 2 | Each query, and receipt repair every 2 s, made the ledger clone the holdings again (410 MB) | Query snapshots keep only the total of an open lease | With 3 to 5: loop 85-89% at 1,000,000 bids/s, and 4-8% of grants answered |
| 3 | Reviewing a campaign looked up every cell's lease: 29% of the loop after cells joined | Columns are listed once a tick, and a tick reviews at most 4,096 campaigns | Loop while bidders join: 64% to 32% |
| 4 | 51 million first slices, each logged with its request, and requested twice by a real cell | The leader gives the standing slice at once, the log omits requests, and refills for demand go first | Log 810 MB to 310 MB; loop time 38 s to 29 s |
| 5 | 5,120 reports/s | The interval grows from 25 ms at 40 cells to 80 ms at 128 | 1,600 reports/s |
| 6 | Cache misses on holdings, accounts, definitions and idle streams | `ReportPrefetcher`; only streams with grants are visited; a large cell's bidders are checked with every fourth report | Loop 72-74%, and 65% of grants answered; first slices 24 s |
| 7 | After a Raft snapshot each write cloned 8 KB, until all was cloned | Pages of 1 KB | With 8 busy bidders per cell in place of 63: loop 65-68% |
| 8 | A refill went to 63 bidders at once; a round placed every waiting bidder | Idle campaigns wait for the paced sweep; a round places 256 | Not timed |
| 9 | Closed streams stayed in the heap and in each snapshot | Those that a gateway closed go to history files, 2,048 at a time | Not timed |
| 10 | The leader alone sent the catalog to every gateway | A gateway that is behind asks any replica | Not timed |
| 11 | On real machines, each report had its own round of Raft | Reports wait up to 5 ms for each other | See below |
| 12 | One thread for each concurrent TLS handshake | Half of the cores | Not timed |

**Before row 2 and after row 12**, alternating, with 63 busy bidders per cell. The machine's load average rose to
over 150 after the first pair, so the later pairs show mostly that. The third run before lost a lease while its bidders joined.

| | first slices, s | their loop time, s | grants answered at 1,000,000 bids/s | report p50, ms | loop |
|---|---|---|---|---|---|
| Before | 24, 32, 48 | 20, 26, 28 | 1%, 0%, - | 124, 281, - | 80%, 90%, - |
| After | 18, 27, 25 | 16, 20, 17 | 89%, 7%, 6% | 12, 110, 103 | 70%, 83%, 55% |

**Groups of reports** (32 cells, three replicas, 250,000 bids/s, alternating runs):

| | Raft packets/s | leader's cores | a follower's cores | report p50, ms |
|---|---|---|---|---|
| Before | 3,433, 4,025, 3,179 | 0.93, 0.92, 0.93 | 0.41-0.45 | 3.8, 2.8, 4.5 |
| After | 1,036, 1,025 | 0.76, 0.71 | 0.32-0.37 | 6.4, 5.7 |

The third run after the change ended while its bidders connected, because the generator lost a connection. The cause was not
established; looking for it led to row 12.

## What was not built

**A versioned base stock**, with only differences stored per cell, would not stay sparse. Under Zipf demand a cell with 7,800
bids/s has spent from 40% of the campaigns after two minutes, and from 99.9% after an hour (computed). Topping each slice up
to the base again would add a refill for most spend entries, and a refill costs about four times as much as one. Holdings are
therefore still one dense column per cell, in the ledger and again in the leader: 820 MB. A base stock would still save most of
the first slices' time, and the 400,000 releases in the step that closes a lease.

**Huge pages.** ZGC cannot use them on these machines. Shenandoah with them had the loop at 58-59% instead of 65-68%, too
little to give up ZGC's pauses.

## The next bottleneck

The loop's profile is now flat, and over 40% of it is the two checks of each report, before the append and at the commit.
One group does not carry twice this load on these CPUs. Every table that misses the cache grows with cells times campaigns, so
at ten times the cells and campaigns (82 GB) only sharding by campaign helps: it divides the entries and the tables, and multiplies the reports.
