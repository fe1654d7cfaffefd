Superseded by [closed days](../closed-days.md).

# Three paths still added rows to a final day

**Found by** a code review of [the first fix](final-day-after-fast-leader.md), by a model. Each was reproduced in a test, not on processes.

| symptom | cause | fix | test |
|---|---|---|---|
| After a leader that was 20 s ahead, a presumed receipt or an adjustment fell in the day that it had ended | Their bound was the lease's `as_of`, which is earlier for a new lease, or after `LowerAsOf` | Each lease keeps the highest time that reports have passed, unless that was over a minute ahead | `FinalDayTest.datesPresumedSpendAfterDayThatEarlierLeaderEnded` |
| While no lease could hold money, a replica that was ahead ended a day | `as_of` was the reader's time | `as_of` does not pass the leader's day in the ledger, and the start of that day bounds receipt times | `FinalDayApiTest.endsDayWithoutLeaseOnlyByLeadersClock` |
| A restore forgot a day that had ended since the backup | Only the ledger had the bound | The gateways' copy of the settlements has it, and is written again when the day changes | `FinalDayApiTest.keepsDayFinalThatEndedAfterRestoredBackup` |

The same review found a needless 409: in a reopened period, a prune counted the bids that an earlier prune had kept only because of their order. No export returns
those, so it now ignores them (`ExportGapTest.ignoresBidThatEarlierPruneCoveredInReopenedPeriod`).

**Cost.** One more field in each lease and in the copy. Without leases, a new leader's reports are stale for up to about 100 ms if the day has changed since the last leader.

**Limit.** The copy follows the commit, so a restore forgets a day that ended in the wallet's last moment, or while no gateway ran.
