Superseded by [prune-digest.md](../prune-digest.md).

# A prune deleted the receipts that a written-off gateway brought back after the export

**Found by.** It was a known issue, with a test that was expected to fail.

**How it showed.** The returned bid was in neither the exported file nor the cluster.

**Cause.** The ledger did not know which receipts an export had seen.

**Fix.** The first export after a write-off marks that lease in the ledger. Receipts that are found later are listed until an export has sent them,
and a prune of their time is refused. Keeping them through the prune was rejected: the next period's export would lack them too.

**Test.** `ReceiptLossTest.keepsWrittenOffBidThatReturnsBetweenExportAndPrune` and `refusesPruneIfBidderReportsDuringExport`.

**Cost.** Up to two ledger entries for such an export. Any caller's export counts.
