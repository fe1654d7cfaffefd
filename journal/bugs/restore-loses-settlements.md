# A restore lost the settlements of crashed gateways

**Found by.** Both effects were documented limits. An independent test, by a model, found that one failed log write has the second too.

**How it showed.** `spent_micros` could fall in a restore. A restore was refused once a gateway that had ever crashed since the backup was removed.

**Cause.** Bidders' reports and write-offs were only in the ledger, and a log that ends in a crash has no closing record to prove a copy whole.

**Fix.** The leader copies the recovered receipts, the streams that no gateway closed, and the needed length of each closed lease's log to three gateways, whenever the leases change.
`node remove` and a write-off do so before they reply. The restore charges those streams as the wallet did, and accepts a copy of that length.

That copy can be later than a report, and is not used after a prune of receipts newer than the backup, or above 16 MiB. The original logs then decide the confirmed bids.
So the gateways also store each campaign's presumed total, before any spend report shows it, and a restore adds what the receipts lack as an adjustment.
A presumed bid that the log confirms [replaces its part](restore-counts-presumed-bid-twice.md).

**What remains.** With every gateway down, the replicas' disks are the only ones, so a report cannot be both current and safe from their loss.

| rule when no gateway has stored the total | failure |
|---|---|
| Report anyway after 250 ms | A slow gateway and a restore let `spent_micros` fall |
| Refuse the report | The loss of one node breaks P4 in the default cluster, which has one gateway: a test paused it for 13 s, the lease closed in 1.4 s, and reports were refused for 12 s |
| Refuse it only while some gateway has an open lease (chosen) | `spent_micros` can fall if every gateway fails, and the wallet is restored before one has returned. It falls only by offers that were never sent, because the logs charge every sent bid |

P4 covers the loss of one node, and already excludes a restore.

**Test.** `RestoreSettlementsTest`. On real processes, with a gateway killed under load and removed,
spend, receipts and daily rows were equal after each of two restores, under both durabilities.

**Cost.** Each change of the leases sends all unpruned recovered receipts to three gateways again. A replica's first report after a change of presumed spend waits for one sync.
