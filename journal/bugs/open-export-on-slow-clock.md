Superseded by [the export barrier](../export-barrier.md).

# A prune deleted bids that an export without `--to` lacked on a slow replica

**Found by** a code review of [an earlier fix](export-counted-too-much.md), by a model.

**Symptom.** A replica was 5 s behind, and got an export without `--to`. A prune before the caller's time at its start then deleted bids that were in no file:
1 of 3,190 in six rounds on a healthy cluster, and 201 of 3,242 with a cut-off cell.

**Cause.** The export took the replica's time, or the latest report's, for its start. Bids after that time were neither awaited nor in a gap.

**Fix.** `ReportWaiter` waits for two new timestamps of each open lease. The second covers every bid before the request, whatever the clocks say. It then waits for
the offers that were in flight. A lease that does not report leaves a gap until one lease TTL and 2 s after its last report, by when it has stopped bidding.
On processes no bid was lost in those two cases, nor when the slow replica led. Offers that stay in flight for over 1 s needed [a third timestamp](open-export-passes-offer-on-slow-leader.md).

**Not chosen.** A gap without an end. It would stay in the ledger, and refuse every later prune that no export precedes.

**Test.** `ExportGapTest.keepsBidBetweenExportStartAndCutoffIfReplicaClockIsBehind` and `waitsForBidThatPrecedesExportIfReplicaClockIsBehind`.

**Cost.** Small exports without `--to` took 0.29 to 0.59 s instead of 0.27 to 0.44 s (six each, with correct clocks, on a busy machine), and 1.3 to 1.6 s while the leader was 5 s behind the gateway.
If a silent lease returns, a prune of its bids of the next seconds needs another export.
