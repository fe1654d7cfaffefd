# A change of members succeeded before the new replica had the ledger

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** A change returned 3 s before the new replica had caught up. The next documented step stops the old one.

**Cause.** JRaft accepts a replica that lacks up to 1,000 entries, and the commit does not need it.

**Fix.** The change returns only after a linearizable read on each added replica. The margin is also at most a tenth of the log.

JRaft's timeout for a snapshot download is raised from 5 minutes to 6 hours, because by its source a slower download starts again for ever.
One download of 43,000 empty history files, a year's count, took 59 s on loopback. The timeout itself was not reproduced, and has no test.

**Test.** `MemberChangeTest.completesOnlyAfterAddedReplicaHasAppliedLog`.

**Cost.** One more request type on the Raft port.
