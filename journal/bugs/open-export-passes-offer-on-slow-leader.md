Superseded by [the export barrier](../export-barrier.md).

# Under a slow leader, a prune deleted bids that were in flight at the start of an export

**Found by** an independent test of [an earlier fix](export-passes-offer-in-flight.md), by a model.

**Symptom.** The leader was 5 s behind, the deadline was 2 s, and one sync took 1.8 s. An export without `--to` started during it.
A prune up to that start deleted 39 of 1,179 bids that were in no file.

**Cause.** The gateway measured the age of its offers in the leader's time, so its own time in the report passed them. The export waited only 1 s for them.

**Fix.** The gateway's time never passes the receipt of an undecided offer, and increases only when the offers that were in flight at its previous increase are decided.
The export waits for three increases, or records a gap. This compares no two clocks. On processes, 0 of 1,483 bids were missing.

**Test.** `FinalDayTest.keepsGatewayTimeAtReceiptOfOfferInFlightIfLeaderClockIsBehind` and `ExportGapTest.waitsForOfferInFlightAtExportStartIfReplicaClockIsBehind`.
`leavesNoGapIfLeaseReportsDuringExport` and `waitsForBidThatPrecedesExportIfReplicaClockIsBehind` now supply a third report.

**Cost.** An export without `--to` can wait for one more report.
