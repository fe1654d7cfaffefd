Superseded by [copy-floor.md](../copy-floor.md).

# Bidders dropped their copies while no other zone took a gateway's backups

**Found by** a code review, by a model, and by an independent test of the forwarding, by a model.

**How it showed.** The only stores in other zones, two replicas, filled their disks up to the reserve. When the gateway's zone was destroyed 10 s later,
1,882 of 2,736 received bids had no receipt, although every bidder survived. The test lost 760 of 8,760 after one batch failed on a half-open connection.

**Cause.** One failed search for a [route](backups-in-one-zone.md), one refused batch or one slow second made the copies in the gateway's zone suffice for 5 s.
And a store that answered probes but failed batches set `receipt_missing_backup_hosts` back to 0.

**Fix.** A failed route is replaced by one to another store, and a failed search is repeated after 250 ms. Batches stay unacknowledged meanwhile, so bidders and witnesses keep their copies.
The gateway gives up only at a backlog of 50,000 records, after streams have waited 5 s to close, or if the other zones have no quorum. It logs that, and the metric stays above 0.

**Not fixed.** Beyond those bounds the receipts are in one zone. The alternatives were not built:

- Waiting without a bound stops bidding at 100,000 offers per bidder, and makes every drain fail. Release 0.2.0 keeps bidding.
- Storing the receipts in the ledger makes every replica's memory grow with the bids, and writes them to the disks that are full.

**Test.** In `BackupForwardingTest`: `delaysAcknowledgementWhileRemoteStoreRefusesBatches`, `triesAnotherRemoteStoreAfterRefusedBatch` and `countsMissingHostWhileRemoteStoreAcceptsOnlyProbes`.
`delaysAcknowledgementOfLongBacklogWhileRemoteStoreRefusesBatches` and `delaysAcknowledgementWithoutRemoteQuorumWhileRemoteStoreRefusesBatches` are expected to fail. On real processes the case above lost 0 of 2,818 receipts, and 0 of 25,810 with ten impressions per request.
The half-open connection lost 0 of 7,280. With the stores full for 18 s, the backlog passed the bound, and 33,540 of 42,490 were lost.

**Cost.** One drain or change of witnesses in such an outage takes 5 s longer; a gateway's drain took 6.5 s. A lost gateway's bidders report up to 25,000 more offers, which the ledger stores;
with about 17,000, the lease closed 1.1 s after the loss.
