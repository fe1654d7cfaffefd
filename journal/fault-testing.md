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

No run had all 56 scenarios. All had 8 cores of a busy machine. P1, Accounting, Receipts and the reconciliation passed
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
durability, nearly all while a wallet replica drained. This is open.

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
