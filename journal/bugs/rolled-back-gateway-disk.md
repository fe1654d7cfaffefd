# A rolled-back gateway disk settled its lease

**Found** as a documented limit, and shown by a unit test. If its bidder and witnesses were lost too, a log that was rolled back in place
settled its lease with bids uncharged, even when a backup had them.

**Cause.** The restarted gateway compared its log only with the candidates of its new lease, and took a silent one for an empty one.

**Fix.** It asks every registered store. The log counts as a copy until a store with the last reported backup position answers, or all
stores do. The wallet repeats the request.

A second independent test, by a model, overspent the first version by 10%: re-replication copied the short log to another store,
which then passed for a backup. The log of a lease that does not report is now copied only once a real backup answers
(`ReplicationRepairTest.copiesUnsettledLogOnlyAfterOneOfItsBackupsAnswers`).

Writes that reached no backup cannot be detected: every surviving byte then equals that of a run in which the gateway died before
those bids. Writes on silent backups are missed if another backup answers without them. Waiting for every store would close that gap,
but any dead node would then keep the money in doubt. Quorum durability has neither case.

**Test.** `ReceiptBackupTest.trustsEarlierLogOnlyAfterComparingItWithItsOwnBackup`.

**Cost.** Availability: money stays in doubt while both backups are down, unless an operator confirms the log.
That log has one reachable copy meanwhile. The request has two new fields.
