# A gateway's drain exited with 0 while an earlier lease was in doubt

**Found by** two independent tests, of the money protocol and of the operator's tools, by models.

**Symptom.** A gateway that was restarted after a crash and then drained reported success, although only its disk could settle the
earlier lease.

**Cause.** The drain ended when the process held no lease, which was also true before its first contact with the wallet, and after
a disk failure.

**Fix.** A draining gateway asks the leader to confirm that no lease of its name is left, and meanwhile serves its logs. The
leader answers behind a read barrier.

**Test.** `ClusterScenarioTest.drainEndsOnlyAfterAnEarlierLeaseOfTheGatewayIsSettled`.

**Cost.** Two messages in version 6 of the `wallet` protocol. A gateway without a lease that reaches no leader now waits for the
drain timeout, and exits with 1.
