Superseded by [copy-floor.md](../copy-floor.md).

# A gateway's backups moved into its own zone

**Found by** an independent test of the core, by a model.

**How it showed.** A gateway was cut off from the stores of the other zones for 3 s, and its zone was then destroyed. 575 to 770 receipts were lost, although every bidder
survived. `receipt_missing_backup_hosts` was 0.

**Cause.** The gateway replaces a silent backup by any working store. Their acknowledgements released the bidders' copies, which were the only ones outside the zone.

**Fix.** A bidder drops an offer only after a committed report, and a commit needs a replica in another zone unless the gateway's zone has a quorum. So the leader has a route that the gateway lacks.
A gateway without a remote backup now waits for a commit, searches for a store that can forward to another zone, and acknowledges a batch once it has arrived there.
[While no route works](full-remote-stores-lose-receipts.md), the bidders keep their copies, within a bound. A missing zone also counts in the metric.

**Attempts that failed.** Counting the zone in the metric, and probing more often, still lost 769 of 1,703 receipts.
Forwarding without the wait for a commit passed the first case. But when the whole zone was cut off from the other replicas for 6 s, it found no route and acknowledged the batches. The first commit
after the partition released them, and the zone's loss 1.2 s or 2.5 s later destroyed 982 and 1,352 receipts.
An independent test of the fix, by a model, lost 1,064 to 1,744 receipts when the link to a store in the zone had just healed: the search skipped stores that were marked as failed. It now tries all, and that case lost 0 of 2,694 and 0 of 2,471.
Always waiting for another zone was rejected: bidding would stop at 100,000 retained offers per bidder while the other zones are down.

**Test.** `BackupForwardingTest` and `BackupZoneTest`. On real processes the first case lost 0 of 1,592 receipts, and the partitions of the whole zone 0 of 2,208 and 0 of 2,464.
With the only other zone cut off for 20 s, a gateway kept its 200 bids/s, and its backups had caught up after 3 s.

**Cost.** A new store message. When the last remote store falls silent, acknowledgements pause for two reports and up to 1 s longer than before.

**Limit.** Beyond that bound, new receipts are only in the gateway's zone, because bidding would otherwise stop.
`BackupForwardingTest.delaysAcknowledgementOfLongBacklogWhileRemoteStoreRefusesBatches` shows it, and is expected to fail.
