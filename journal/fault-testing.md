# Fault testing on real processes

## Problem

The simulator replaces sockets, disks, Raft and the admin API. These runs test them, and judge only what callers saw.

## Real machines

Eleven 4-core virtual machines, with round trips of about 3 ms: 3 wallet replicas, 3 gateways, 3 bidder machines and
2 generators. Load was 5,000 requests/s on 4,000 campaigns, with memory grants. Both runs preceded the fixes below.

### Local durability, 10 ms deadline, 345 s

P1 to P5, Answers, Accounting, Exhaustion and Edits passed. All 1,469,033 received bids had a receipt, and receipts
reconciled to the micro. The Receipts check reported three repeats, wrongly (see below). "Spent" is the time until a
budget was spent to its end, which also depends on demand.

| Fault | Seen stranded, s | Spent, s | Reports refused, s | Presumed, micros |
|---|---|---|---|---|
| Power loss, gateway | 0 | 3.0 | 0.03 | 67,338 |
| Power loss, leader | 0 | 4.7 | 0.47 | 0 |
| Partition and power loss, gateway and all bidders, down for about 14 s | 9.8 | 16.7 | 12.6 | 23,561 |
| 20 s pause, bidder machine | 0 | 2.0 | 0.07 | 0 |
| 20 s pause, gateway | 0 | 0.9 | 0.05 | 36,315 |
| 20 s pause, leader | 0 | 1.1 | 0.52 | 0 |
| Partition, bidder machine | 0 | 0.7 | 0.07 | 0 |
| Partition, gateway | 0 | 1.0 | 0.03 | 35,531 |
| Partition, cell, 14 s; 48 answers after its lease, no bid | 14.6 | 14.6 | 12.3 | 0 |
| Partition, leader | 0 | 2.3 | 0.36 | 0 |
| One-way partition, to the leader | 0 | 0.7 | 0.51 | 0 |
| One-way partition, wallet to gateway | 0 | 2.5 | 0.03 | 0 |
| Gateway disk at 20 operations/s | 0 | 0.1 | 0.03 | 0 |
| Gateway disk full for 8 s, then a kill | 0 | 0.6 | 0.03 | 27,985 |
| Gateway destroyed; 16 s later, wallet clocks +1 h and a gateway's -1 min | 0 | 16.6 | 0.03 | 118,929 |
| Power loss everywhere within 2.5 s, down for about 14 s | 16.5 | not seen | 17.1 | 118,254 |

The full disk tested nothing, because the preallocated segment outlasted it. The destroyed gateway's replacement started
only after the load had ended.

### Quorum durability, 40 ms deadline, 128 s: half failed

The restart script was missing on the machines, so no node returned after a power loss. There are no final reports or
receipts. **Recovery from a power loss everywhere under quorum durability, and a replaced wallet machine, were not
tested.** The first 48 s are valid: P1, P3 and P5 passed through a partition of the leader with a cell, and nothing was in
doubt after a power loss of a gateway and two bidder machines. Answers failed once (defect 1), and P2 was not exercised.

P4's `as_of` check failed with `--clock-skew-ms 50` and passed with 70. Reports carried an `as_of` up to 43 ms later
than their own arrival, so the leader's clock was ahead by that plus the age of a report.

## Local suite

None of these first runs had all 56 scenarios. All had 8 cores of a busy machine. P1, Accounting, Receipts and the reconciliation passed
in every scenario that was judged.

| Run | Passed | Failures |
|---|---|---|
| 1 | 1 of 3 | Defects 1 and 2. |
| 2, three at a time | 13 of 36 | CPU-starved, with median latencies of 100-500 ms before any fault: P5, `failed_requests`, and five `money_ms` of 4.3 to 9.4 s. P2 was twice not exercised. Both rolling restarts outlasted their load. |
| 3, two at a time | 1 of 4 | `pause-leader` had 4 timeouts 15 s after the fault. Two unrelated clusters stalled in the same seconds, which pointed to the shared disk, so each node now has a `tmpfs`. |
| 4, two at a time | 10 of 12 | Both rolling restarts outlasted their 90 s of load, which is now 120 s. |
| 5, `--safety-only`, loopback | 3 of 3 | |

In run 4, `money_ms` was at most 1,966 and `reports_ms` at most 613. The records of its rolling restarts verify, but they
would still fail `failed_requests`: 1 of 180,000 requests timed out under local durability and 864 under quorum
durability, nearly all while a wallet replica drained. See defects 4 and 5.

After run 2, quorum scenarios stopped requiring zero failed requests when the leader fails, which that mode cannot offer.

## Defects

1. A winner that was paused while its receipt was being synced gave `no-match`, although a runner-up was eligible. The
   auction is now repeated.
2. An end time in the past was acknowledged at once, and a cut-off cell bid on for that campaign. It now binds as a
   pause does.
3. A cut-off quorum cell [stayed ready](receipt-durability.md) while it timed out every request.

## Audit of the verifier

| Weakness | Response |
|---|---|
| A hedged request's second, presumed offer counted as a repeated receipt. | Repeats are judged by bid id. Two confirmed receipts for one request still fail. |
| P3 passed if any budget was exhausted at any later time. | That must now happen within P3's deadline. |
| P3 accepts any one campaign, and misses stalls under 1 s. | The suite requires four named campaigns to be exhausted in time. |
| The generator could leave a cut-off gateway entirely, so that P2 was not exercised. | It keeps 1 request in 128 on a gateway that stays unready. |
| `NOT EXERCISED` gives exit status 0. | The suite requires `PASSED`. |
| `timeout` and `unavailable` are not misses, so a run with 7% bids is valid. | Read the goodput too. The suite requires every gateway to bid at the end. |
| Any amount may be presumed once a gateway has failed. | The suite requires each presumed request to have been in flight there. |
| After a `clock-jump` event, `as_of` is never compared again. | The run above recorded its jumps as `degrade`, which keeps the comparison. |

## Independent check

A model that had written none of the product made the runs below. It also wrote the fixes of defects 4 to 6.

### All 56 scenarios

Runs had 12 cores of a busy machine, three scenarios at a time (run 8: 10 cores, two), and some overlapped a build.

| Run | Code | Passed | Failures |
|---|---|---|---|
| 6 | `33c1a54` | 19 of 22 | `pause-leader` and both one-way leader partitions: 2 or 3 timeouts in the second of the fault |
| 7: the other 34, and those three | `c06a3f0` with fixes 4 and 5 | 33 of 37 | `wipe-wallet` (defect 6), and the first three rows below |
| 8: quorum leader faults, judged more strictly | `cf5aa00` | 2 of 4 | The last row below |
| 9: `wipe-*` and `restore-*` | `cf5aa00` with fix 6 | 6 of 6 | |

No judged run violated P1 to P5, Answers, Accounting, Receipts or the reconciliation. `money_ms` was at most 1,984, and
`reports_ms` at most 973. `FaultSuiteIT` passed on 12 cores (49 s) and on 2 (81 s).

**51 scenarios passed their latest run. Five still fail**, all on timeouts, and were not repeated:

| Scenario | Timeouts | When |
|---|---|---|
| `quorum-rolling-restart` | 119 of 240,000 | In two leadership transfers of 60 and 95 ms, with a deadline of 100 ms |
| `partition-leader-inbound` | 2 | In the second of the fault. Fix 5 did not remove them. |
| `pause-leader` | 19 | In the first second of load, as three clusters started. None at the fault. |
| `quorum-partition-leader`, `quorum-pause-leader` | 21, 44 | While the old leader caught up, with no election. Six of eight such runs show this. The cause is unknown; the nodes share cores. |

4. A quorum gateway never repeated the receipts that it had sent to the previous leader. It now sends them to the next.
5. The fallback to a runner-up left twice the average sync time before the cutoff, which on a fast disk is less than
   the timer's delay. It now leaves at least 5% of the deadline. With both fixes, in one run each, the rolling restart's
   timeouts fell from 1 to 0, and under quorum durability from 864 to 119. Each fix has a simulator test that fails
   without it.
6. Since the move to `tmpfs`, the suite's wipe left empty subdirectories. A wiped replica therefore found a Raft
   directory without a cluster id, and refused to start. The wipe now deletes everything.

### Review of four earlier test changes

| Change | Verdict |
|---|---|
| Repeated receipts are judged by bid id. | Sound. Both offers of a hedged request may be presumed. Tests show that a repeated offer and a second confirmed receipt still fail. |
| Quorum leader faults need not have zero failed requests. | The reason is right, but the replacement allowed any number at any time, and hid the timeouts during catch-up. `failed_outside_election` now allows none outside the 2 s after the fault. |
| Data is on `tmpfs`. | Equally strict for safety, because SIGKILL keeps the page cache on any file system. Easier for timing: a sync costs nothing, so the suite's figures say nothing about disks. It also caused defect 6. |
| The rolling restart's load lasts 120 s. | Sound. Every restart now happens under load, and more requests must succeed. The 90 s were no promised limit. |

### Final promise check on real machines

Commit `0450b8a`, on eleven 4-core virtual machines laid out as above, with round trips of about 2 ms. Two clusters
shared the machines and the faults: one with the defaults, and one with quorum durability and `--deadline-ms 40`. Each
had 6 bidders and got 5,000 requests/s on 4,000 campaigns, with edits and budgets that ran out at the faults. Run A took
430 s and run B 85 s. Clocks differed by at most 8 ms, so `verify` had `--clock-skew-ms 10`. Each record was judged once.

**No check was violated.**

| Promise | Local, A | Local, B | Quorum, A | Quorum, B |
|---|---|---|---|---|
| P1: budgets reached, and none exceeded | 98 | 25 | 99 | 28 |
| P2: answers after the lease expired, and no bid | 6,308 | not exercised | 6,309 | not exercised |
| P3: faults after which whole budgets were spent | 10 of 11 | 2 of 2 | 11 of 11 | 2 of 2 |
| P4: reports checked | 202,603 | 31,165 | 198,547 | 31,193 |
| P5: misses overall, and of the worst campaign | 0.0015%, 0.99% | 0.0088%, 0.71% | 0 | 0.0004%, 0.01% |
| Received bids, each correct, charged and with a receipt | 1,909,379 | 335,123 | 1,963,658 | 338,333 |
| Edits acknowledged and binding | 25 | 25 | 25 | 25 |
| Receipts equal the ledger, cumulative USD | 8,207.031508 | 9,718.854937 | 8,439.232805 | 9,964.851448 |
| Requests with a bid, outages included | 88.8% | 78.9% | 91.3% | 79.6% |
| Correct within the deadline, outages included | 71.0% | 59.3% | 91.9% | 79.9% |

Each cell below is local / quorum. Times count from the fault.

| Fault | Seen stranded, s | Spent, s | Reports refused, s | Presumed, micros |
|---|---|---|---|---|
| A: gateway disk full; both logs failed after 31 s | 0 / 0 | 9.3 / 8.2 | 0.06 / 0.08 | 26,193 / 423,773 |
| Kill, bidder machine | 0 / 0 | 2.6 / 0.8 | 0.05 / 0.04 | 0 / 0 |
| Power loss, gateway | 0 / 0 | 1.7 / 0.2 | 0.06 / 0.04 | 9,109 / 75,591 |
| Power loss, follower | 0 / 0 | 5.1 / 0.3 | 0.12 / 0.13 | 0 / 0 |
| 20 s pause, gateway | 0 / 0 | 4.0 / 0.8 | 0.11 / 0.03 | 69,184 / 212,105 |
| 20 s pause, bidder machine | 0 / 0 | 1.7 / 1.1 | 0.09 / 0.04 | 0 / 0 |
| Partition, leader | 0 / 0 | 1.4 / 1.0 | 0.36 / 0.42 | 0 / 0 |
| Partition, a gateway and all bidders, 13.9 s | 14.6 / 0 | not seen / 14.5 | 12.4 / 0.03 | 0 / 102,527 |
| Partition and power loss everywhere; all listen after 18 s | 20.7 / 0 | 23.3 / 20.1 | 20.3 / 18.1 | 0 / 248,735 |
| Gateway destroyed, and replaced under load | 0 / 0 | 1.5 / 0.8 | 0.07 / 0.06 | 22,580 / 150,496 |
| Leader / follower destroyed, and replaced under load | 0 / 0 | 0.8 / 1.0 | 0.42 / 0.12 | 0 / 0 |
| B: power loss, leader / follower | 0 / 0 | 0.1 / 1.1 | 0.53 / 0.16 | 0 / 0 |
| Power loss everywhere within 2 s; all listen after 13-14 s | 17.2 / 0 | 18.1 / 17.3 | 18.0 / 15.8 | 58,709 / 387,251 |

- Run A's power loss was meant for the leader and hit a follower, which is why run B exists. **The quorum cluster's
  leader lost power only together with every other node.**
- P5 has no margin at 10 ms on this network: one campaign missed 0.99%. Fault windows exclude most of run A.
- In run B, local reports were current about 5 s after the last node listened, which is the documented limit.
- `verify` judges P3 by the lease plus 30 s. The limits of 3 s and 5 s are enforced only by the local suite.
- These runs do not measure speed. The busiest machines used 80% of their CPU, and in 40 healthy seconds the local
  cluster answered 84.7% correctly within 10 ms. After six of its 13 faults, goodput did not return to 95% of its earlier
  level before the next fault or the end.
- Rolling restarts and token changes were checked only by the local suite.

## Independent check of eebc763

Eleven machines ran a local cluster (10 ms deadline) and a quorum cluster (40 ms), each with 3 wallets, 3 gateways,
6 bidders and about 5,200 requests/s. Traffic was tunnelled, with round trips of at least 2 ms. Each record was judged
once. P1, P2, P4, P5 of steady campaigns and edits held in both, and no money stayed stranded. Each of the 1,027,475
(local) and 998,604 (quorum) bids that the recording client received has a receipt, and receipts equal the ledger.

**The local cluster violated two checks.** Neither cause was established.

- P5: flash crowds on 2.40 USD budgets missed 20,671 of 279,210 impressions (7.4%). The quorum cluster missed none.
- The rolling restart refused 6 of 174,407 requests with `overload`, at one gateway within 3 ms, during a bidder
  machine's restart. Another 5.2% timed out, against 2.1% failed without a fault (quorum: 0.053% and 0.025%).

| Fault (local / quorum) | Money spendable, upper bound, s | Longest report gap, s | Presumed, micros |
|---|---|---|---|
| Partition, cell; local counts from the heal | 0.78 / 0.85 | 0.69 / 0.05 | 0 / 154,528 |
| Kill, bidder machine | 0.69 / 0.60 | 0.06 / 0.06 | 0 / 0 |
| Partition, bidder machine | 1.43 / 0.78 | 0.06 / 0.06 | 0 / 0 |
| Kill, gateway | 0.85 / 0.92 | 0.08 / 0.09 | 22,581 / 108,747 |
| 20 s pause, gateway | 0.85 / 0.82 | 0.09 / 0.08 | 32,274 / 60,843 |
| Power loss, gateway | 0.87 / 0.86 | 0.05 / 0.07 | 71,828 / 214,648 |
| Gateway destroyed | not measured | 0.06 / 0.04 | 44,925 / 130,309 |
| 20 s pause, leader | 1.49 / 1.30 | 0.33 / 0.50 | 0 / 0 |
| Partition, leader | 1.52 / 1.09 | 0.42 / 0.44 | 0 / 0 |
| Leader killed and its disk wiped | 1.10 / 1.49 | 0.50 / 0.49 | 0 / 0 |
| Power loss everywhere; from readiness (22 s) and listening (13-14 s) | 1.75 / 1.04 | 0.78 / 0.95 | 12,601 / 466,949 |
| Rolling restart | 0.73 / 0.61 | 0.09 / 0.08 | 0 / 0 |

The check had failures of its own:

- The bulk load's first start failed, so the first 220 healthy seconds had only 1,200 requests/s.
- Nine of 21 planned faults were dropped for time, before the first began: all four of a follower, a bidder machine's
  pause and power loss, the leader's plain kill and power loss, and a gateway's partition from its own bidders.
- The probe budgets ended 10 s before the gateway was destroyed, so the judge marked that P3 limit as violated in both.
- Token rotation passed under quorum and failed to start under local, probably because both clusters shared a token file
  and a token name.

## Independent check of 91266b4

The layout, load and limits were those above, on 59 cores instead of 68. Bidders ran under `bidder --count 2`, so the
rolling restart took a whole bidder machine at a time. All 21 faults ran, and each record was judged once. P1, P2, P3,
the monotonicity and lag of reports, P5 of steady campaigns, edits and tokens held in both clusters. Each of the 646,646
(local) and 633,713 (quorum) recorded bids has a receipt, and 5.8 million receipts equal the ledgers.

**Three promises were violated.**

- P5, local: flash crowds on 2.40 USD budgets missed 2,233 of 59,194 impressions (3.8%) at 10 ms. At 40 ms the quorum
  cluster missed none.
- "A returning replica causes no election": after two of the four resumptions from a 20 s pause, the leader stepped down
  for lack of a majority, although every replica was reachable. It did so after 1.1 s under quorum, where requests timed out
  for 1.7 s, and after 0.6 s under local. The machines did not stall. The suspect is JRaft's node lock, during catch-up and
  the burst of reads that waited at the paused replica; this is not established. The judge has no check for elections:
  it only flagged that the quorum cluster's next fault, the leader's pause, hit a follower. The logs show two more such
  elections without a wallet fault: 3 s after a bidder machine's kill, and during the final receipt export or reconciliation.
- Reports are current when healthy, quorum: that follower refused 2 of the 5,864 judged reports, 5.1 and 5.2 s after it
  resumed, probably because it was still catching up. The judge allows 5 s. Its `/readyz` was 200 throughout, and the
  other replicas answered.

| Fault (local / quorum), worst of each row | Money spendable, upper bound, s | Longest report gap, s | Presumed, micros |
|---|---|---|---|
| Partition, cell; local counts from the heal | 1.00 / 0.88 | 0.38 / 0.06 | 0 / 162,543 |
| Bidder machine: kill, pause, partition, power loss | 1.29 / 0.90 | 0.10 / 0.36 | 0 / 0 |
| Gateway: the same four | 1.02 / 0.88 | 0.09 / 0.09 | 83,259 / 181,537 |
| Follower: the same four | 1.20 / 0.92 | 0.10 / 1.29 | 0 / 0 |
| Leader: the same four, and a wiped disk | 1.45 / 1.18 | 0.56 / 0.54 | 0 / 0 |
| Power loss everywhere; from readiness (24 s) and listening (10-12 s) | 1.12 / 1.09 | 1.61 / 0.60 | 40,000 / 354,608 |
| Rolling restart | 0.38 / 1.00 | 0.07 / 0.14 | 0 / 0 |
| Gateway destroyed | 1.27 / 0.84 | 0.07 / 0.07 | 53,540 / 153,197 |

At ready gateways, the rolling restart lost none of 173,034 (local) and 168,319 (quorum) requests, and none got
`overload` or `unavailable`. 1.93% timed out, against 0.83% when healthy (quorum: 0.118% and 0.036%). Of the local
timeouts, 71% were at the `store` stage, on gateway machines with 3-7% steal time.

Not checked: a pause of the quorum cluster's leader, speed, scaling, end times, one-way partitions, clock jumps, slow,
full or restored disks, pruning, and wallet restore.

## Independent check of 0013227

A model that had written none of the product used its own client and judge. Three wallets, 3 gateways and 6 bidders ran
in network namespaces, on one disk and 10 cores of a shared machine, with **`--deadline-ms 100` and 3,000 requests/s**.
A cascade of budgets of 2 to 3 USD got 65% of the requests, and 71-72% of bids before the first fault needed an on-demand
grant. One run per durability took about 455 s, with 22 faults and an idle period of 11 s. Neither was repeated.

| Check | Local | Quorum |
|---|---|---|
| P1: budgets exhausted, and none exceeded | 4,338 | 4,406 |
| P2: bids of a cut-off cell, all within its slices and its lease | 2,319 | 0 |
| P3: longest time until a probe budget was spent, without the kill of every node, s | 1.12 | 1.03 |
| P4: reports, none decreasing or lagging | 931,462 | 939,397 |
| Longest report gap after losing one node, s | 0.51 | 0.52 |
| P5: `budget` no-bids with 5% left, when healthy | 0 | 0 |
| Received bids, each with one receipt; receipts equal the ledger | 1,100,323 | 1,087,856 |
| Follower ready after each 20 s pause, with no election and no refused report once ready, s | 3.9, 0.9 | 5.2, 4.9 |
| Leader's step-down without a quorum, ms; it kept its term through 350 ms | 573, 540 | 640, 589 |

The faults were a kill, a pause and a partition of a bidder, a gateway, the leader and a follower; a cell's partition;
pauses of both followers and of an idle gateway; kills of a gateway with a bidder, and of every node; and SIGTERM of
each role. Times count from the repair if money was in doubt, the wallet had no quorum or the load was idle.

**These missed a documented limit.** No cause was established.

- P5, counting a runner-up's win as a miss: 7 of 1,044 (local) and 31 of 1,047 (quorum) cascade campaigns missed 1% or
  more, at worst 6.9% and 10.7%. Overall, the cascade missed 0.03% and 0.13%. No miss remains if bids in flight count as
  spent. Of the 222 quorum misses, 94 were in the first 3 s, while the local run's judge shared the cores.
- After the kill of every node, the first bid came 14.3 and 14.1 s after the last node listened, with the default
  warm-up. The limit of 5 s held only in the ledger, which was current and had nothing in doubt after 3.6 and 2.7 s.
- Quorum: 80 requests timed out within 140 ms, 4.4 s after a paused leader resumed, with no election. The client and every
  `/healthz` were at most 5 ms late. The fault suite allows none.
- Local: 41 requests timed out at the leader's pause, 39 of them at the `response` stage. The client was itself 22 ms late
  then. The fault suite allows none.

The judge flagged two more results. The quorum leader's SIGTERM timed out 40 requests, which the guarantees allow. And 19
requests reached the cut-off local cell up to 13 ms after its lease, because the client polls readiness every 100 ms; none
got a bid. The judge ignores `budget` answers during faults: under local durability, the leader's kill, pause and partition
each gave the cascade 561 to 880.

There were three other runs, all with local durability. A 21 s trial with a leader's partition passed, and the judge found
a repeated bid, a deleted receipt and an old report in a corrupted copy of its record. The other two killed every node
twice. They were not alternated, so they only suggest that a start has become slower. Both showed the first two findings
above, and no other.

| Commit | All listen, s | All ready, s | Worst cascade campaign, in the first second of load |
|---|---|---|---|
| `91266b4` | 8.6, 5.8 | 24.4, 22.4 | 14.3% |
| `0013227` | 9.8, 12.6 | 26.0, 27.6 | 19.2% |

Not checked: later commits, the 10 ms deadline, speed, scaling, separate machines, power loss, one-way partitions, clock
jumps, slow, full, wiped or restored disks, budget changes, tokens, pruning, and wallet restore.

The local run was repeated on `5488067` with the same client and judge. Its 1,062,965 bids reconciled, and P1, P2 and P4
held. It repeated the first two findings: 2 of 1,042 cascade campaigns missed 1% or more (15.5% and 11.7%, in the first 3 s),
and the probe's money was spent 13.7 s after every node listened. The guarantees now state that wait for the warm-up.

The fault suite passed 55 of 56 scenarios on `1e9dde8`. `c9e0915` fixed [the failure](speed.md#untouched-memory), and changes
only how heaps are touched. That scenario and four others with restarts passed on it.

## Two failures on a busy host

All 56 scenarios passed with commit `5bfe362`. With `8adfb87`, whose gateways inline less and order deferred grants
differently, two failed. Neither is fixed, and the suite was not run again.

- `quorum-rolling-restart` had 90 timeouts, while the host withheld 1 to 5 cores. 26 fell in the second of a leadership
  transfer to a replica that had started 15 s earlier. Every promise held.
- `kill-follower` had 14 failed requests.
