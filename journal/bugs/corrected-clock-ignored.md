Superseded by [ledger time](../ledger-time.md).

# Nodes ignored a correction of the wall clock

**Found by** two independent tests, of receipts and of the money protocol, by models.

**Symptom.** A node that started before NTP stepped its clock invoiced bids on the wrong day, ignored schedules, or refused
reports. After a leader had been ahead, a report that lacked bids passed as current.

**Cause.** `SystemClock` read the wall clock once. A lease's `as_of` in the future was replaced by the reader's time.

**Fix.** The clock follows the wall clock. The spend rate uses monotonic time, and the time of the last quorum may decrease. An
`as_of` over 2 s ahead of the reader makes the report stale. The systemd units start after `time-sync.target`.

A later independent test showed that such an `as_of` became valid when the clock reached it, if its cell stayed cut off. The leader now lowers
a silent lease's `as_of` in the ledger if that follows the lease's last report. This needs a leader with a correct clock. While the leader stays ahead,
[the age in monotonic time](skewed-report-passes-as-current.md) still makes the report stale. For that case and for a new leader, [the gateway's own time](new-leader-keeps-late-as-of.md) is a second bound.

**Failed attempt.** A test that ran a JVM under libfaketime hung in the JVM in 2 of 3 runs, so the test injects an
`InstantSource`.

**Test.** `SystemClockTest`, and `ClusterScenarioTest.*eaderTimestampFromTheFuture*`.

**Cost.** One more kind of ledger entry. After the leader's time has moved back, reports are refused from 750 ms of a cell's silence instead of 2 s.
