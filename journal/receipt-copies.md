# Three copies of each receipt

## Problem

[Witnesses](witnesses.md) kept the money safe when a gateway and one other machine were destroyed, but not the receipts. If
that machine held the log's only backup, every receipt that the bidders had released was lost.

## Options

Only the last was built.

| option | verdict |
|---|---|
| One backup, and the repair makes the third copy | Receipts are on two hosts for 2 to 4 s after the bidders release them. |
| A chain, in which the first backup forwards | Saves the gateway 0.6 MB/s, but a silent second backup looks like a silent first one. |
| Erasure coding, 2 of 4 | Twice the data instead of three times, but needs four hosts, and stores could no longer scan what they hold. |
| Three backups, of which two must acknowledge | Hides a slow backup, for a fourth copy. No bid waits for a backup, so a failover of 1 s is enough. |
| **Two backups in parallel, which both acknowledge** | The acknowledged position keeps its meaning, so no ledger rule, message or file format changes. |

`CopyPlacement` is the one rule for the gateway, the repair and the simulator. It requires two zones, not three: with gateways in two
zones and one replica in a third, every log would go to that replica.

With only two working hosts, one backup's acknowledgement releases offers. Waiting for a third host would stop a three-host cluster
from bidding after one failure. The repair adds the copy later.

Two older weaknesses mattered more with two backups. A store that answered within the timeout was never replaced, however far
it fell behind. And if the gateways of each zone started together, a whole zone got the same backup.

## Cost

`experiments/receipt-sync/LogThroughput.java` at 7,800 bids/s for 13 s, three alternating runs. The gateway's log and its backups
shared four cores and one disk of a busy machine, and a loopback interface with an MTU of 1,500.

| backups | cores of all receipt threads | packets/s | MB/s | append to sync, p50 (µs) |
|---|---|---|---|---|
| 1 | 0.398, 0.401, 0.401 | 90, 90, 92 | 0.59 to 0.61 | 409, 421, 372 |
| 2 | 0.403, 0.429, 0.408 | 179, 183, 182 | 1.16 to 1.21 | 459, 387, 423 |

That is 0.6 to 3.6 µs of CPU time per bid. Disk use grows by half.

## Double faults

`bin/fault-suite`, one run each. The figures are `money_ms` and `reports_ms`, whose limits are 5,000 and 4,000. In each run,
every received bid had a receipt, and the daily rows equalled the ledger.

| a gateway and | destroyed | cut off | destroyed, but the gateway returns with a damaged log |
|---|---|---|---|
| its backup | 1,228 and 26 | 1,583 and 30 | 1,217 and 34 |
| the leader | 1,427 and 239 | 1,554 and 361 | |
| its busiest bidder | 1,327 and 23 | | 1,251 and 43 |
| that bidder's witness | 1,321 and 28 | 1,411 and 50 | |
