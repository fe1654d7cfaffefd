# `cluster scale` waited without a limit

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After a crash of all gateways and bidders, a scale-in waited for copies of receipts, and held the cluster's lock.

**Cause.** It started only the surplus gateways, although a log is copied only once one of its backups answers. The wait had no timeout.

**Fix.** It starts every crashed gateway, and fails when the number of records that lack copies has fallen in neither of two intervals of 30 s.

**Failed attempt.** Restarting the timeout only at a new lowest count. After a rise, as when another node is lost, steady copying timed out.

**Test.** `GatewayRemovalTest` covers the timeout. The start was checked with the tester's script.

**Cost.** None known.
