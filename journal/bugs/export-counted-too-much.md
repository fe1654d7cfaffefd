Superseded by [prune-digest.md](../prune-digest.md).

# A prune deleted receipts after an export that had not returned them

**Found by** an independent test of the [export fixes](prune-after-incomplete-export.md), by a model. The aborted response was found by a code review, by a model.

| how it showed | cause | fix | bids in no export, on real processes |
|---|---|---|---|
| A `HEAD` request or an aborted response ended a prune's refusal | `HEAD` runs the handler of `GET`, and that did not wait for its last write | `HEAD` reads and records no export. An export is recorded only after the socket has accepted all rows | `HEAD`: 20 of 220, then 0 |
| An export without `--to` lacked the bids just before its start | A lease up to 2 s behind left no gap | Every lease that has not reported up to the end of the period, or the export's start, leaves a gap | 102 of 3,859, then 0 of 4,744 |
| A restore charged a written-off lease's bids from its log | Without a usable copy of the settlements, they were not late receipts | The restore adds a gap for them, if an export followed the write-off | 10 of 41, then 0 |

The gap alone would refuse prunes after every export under load. So each export first waits for the open leases' reports, and a healthy cluster gets no gap.
No other `GET` handler records that its response was received.

**Test.** `ExportGapTest`.

**Cost.** An export without `--to` waits for the next reports, for at most 3 s. Twelve small ones under load took 0.22 to 0.67 s in total each, and no later prune was refused.
After such a restore, the period needs one more export even if the first had all bids.

**Limit.** HTTP has no acknowledgement of a response, so an export counts if its caller fails with the last rows in the socket buffers.
`doesNotCountExportWhoseRowsAreDiscardedFromSocketBuffer` shows this, and is expected to fail: the prune succeeds. A replica whose clock is behind needed [another fix](open-export-on-slow-clock.md).
