Superseded by [prune-digest.md](../prune-digest.md).

# A prune deleted the receipts that an incomplete export lacked

**Found by** a code review, by a model.

**How it showed.** An export ran with `--allow-incomplete`, or without `--to`, while a lease was in doubt. The lease settled, and a prune deleted
its last receipts, which were in no file. So it did with a cut-off lease, and with a log that was unreachable or accepted as lost and then returned.

**Cause.** The ledger remembered an export only for leases that were [already written off](prune-deletes-late-receipts.md).

**Fix.** Before its response ends, an export commits its gaps: the uncharged sequences of each lagging lease, and the unreadable records. A prune reads
those leases, and is refused if a charged receipt is now in a gap. An export of all campaigns closes the gaps of its period.
Refusing for every gap was rejected: a read-only export during an outage would then block prunes although nothing was missed.

A restore kept the Raft index of each written-off lease's missed receipt, and restarts the indexes. No export could then release that receipt for a prune. It now resets them.

An independent test of the operator's tools, by a model, found that a restore forgot the exports since its backup, so the next prune deleted what they lacked.
The gateways' copy of the settlements now has that state too, and a restore adds it to the backup's.

**Test.** `ExportGapTest`. On real processes 20 of 220 bids were in no export before the fix, and none after it.

**Cost.** One ledger entry for such an export, and one more read of that lease's log in the next prune. The leader copies the state to the gateways after the export has ended, so a restore
forgets an export of the wallet's last moment, or one during which no gateway ran. After a restore, a period that was exported again can need one more export.
