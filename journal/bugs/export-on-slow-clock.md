Superseded by [the export barrier](../export-barrier.md).

# An export from a replica with a slow clock lacked its last bids

**Found by** an independent test of the core, by a model.

**How it showed.** A replica was 50 ms behind, and got an export up to the caller's present time. It answered 200, and the following prune deleted 13 bids that were in no file.

**Cause.** The export [waited for the leases' reports](prune-deletes-unexported-receipts.md) only if its end had passed on that replica's clock.

**Fix.** It waits if its end is at most 2 s after the later of that clock and the leader's time in the latest report. An incomplete export records its gaps up to that end.

**Test.** `ExportGapTest.refusesExportOfUnreportedTimeIfReplicaClockIsBehind`.

**Cost.** One more read of the ledger for each export, and up to 2 s of waiting for an end in the near future.
