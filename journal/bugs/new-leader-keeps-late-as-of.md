Superseded by [ledger time](../ledger-time.md).

# A new leader lowered a future `as_of` too little

**Found by** two independent tests with clock offsets, by models.

**Symptom.** A leader's clock was 15 s ahead, a cell was cut off, and that leader was killed 8 s later. An export got 200 and lacked 489 of 878 bids.

**Cause.** A lease's time came from one clock. A new leader takes the start of its term for the time of the last report, so [it lowers that time](corrected-clock-ignored.md) too little.

**Fix.** Each report also has the gateway's own time. An export relies on the earlier of the two, unless it sees the lease report twice. If a silent lease's
time follows its gateway's, the leader marks it as unproven, and spend reports use the gateway's until the cell reports again. The lease's time still dates
write-offs. On processes that export now gets 503, with one cell and with three.

**Failed attempt.** A leader that had had no report from the lease lowered such an `as_of` to 0. An independent test of that fix, by a model, got a write-off
dated 1970-01-01, and exports of all periods needed `allow_incomplete`.

**Not chosen.** A flag that only a new leader sets. It misses a leader that stays ahead, and a time that the clocks pass before the election.

**Test.** `ClusterScenarioTest.newLeaderLowersFutureTimestampToBeforeUnreportedBids` and `timestampOfALeaderThatRemainsAheadStaysStaleWhenOtherClocksReachIt`, and
`ExportGapTest.refusesExportOfTimeThatSilentLeaseReportedOnlyByLeaderThatWasAhead`.

**Cost.** One more field in each report and two in each lease, and one more kind of ledger entry. While a gateway whose clock is behind is silent, reports are refused
from 750 ms on, and so are exports that end after its own time.

**Still open.** If the gateway's clock was ahead too, the symptom remains (`newLeaderLowersTimestampIfGatewayWasAheadToo`, expected to fail). The failed attempt
covered part of that case, but could not tell it from a new leader whose clock is behind.

**Limit.** Receipts keep the wrong leader's later time, because earlier days can be final. When the cell returns, its bids are in the later period's export.
