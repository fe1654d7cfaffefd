Superseded by [ledger time](../ledger-time.md).

# A stale report passed as current after a clock correction

**Found by** an independent test of the clock fixes, by a model.

**Symptom.** After a clock that had been ahead was corrected:

1. A restored wallet served the backup's spend as current before `finish-restore`.
2. The report that a cell resent after a partition passed as current, with half of the spend.
3. With `allow_stale=true`, `as_of` could follow bids that the report lacked.

**Cause.**

1. Only the backup's timestamp made such a report stale.
2. `ReportAgeMonitor` needs two new timestamps from a cell, and counted the leader's `LowerAsOf` as one.
3. An overdue lease was marked by an `as_of` of 2,001 ms ago, however long it had been silent.

**Fix.** A pending restore or an overdue lease sets a flag in `SpendReport`, so no timestamp is needed to make it stale. The monitor reads the
timestamp of the cell's own last report, which the lease keeps in memory. An overdue lease's `as_of` is at most the monitor's bound. It is 1970
if the replica has no bound and the timestamp looks recent, or if a backup's time follows the read.

**Not chosen.** Counting only increases of `as_of`. A cell that repeats its timestamp after a `LowerAsOf` causes one too.

**Test.** `ReportAgeTest`.

**Cost.** A new lease, or a replica that has just loaded a snapshot, needs one more report before it has a bound. The `as_of` of a stale report can be
earlier than the lease's timestamp, and can differ between replicas.

**Limit.** A replica that started after a cell fell silent, or a restored one, cannot tell that an `as_of` in the past came from a clock that was ahead.
That report is stale, but its `as_of` can be too late.
