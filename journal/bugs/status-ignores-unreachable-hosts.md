# `receipts status` passed with two copies

**Found by** an independent test of storage, by a model, from the code.

**How it showed.** With one of three hosts down, the status said that every receipt had all its copies, and that another node could be retired.

**Cause.** It required only the copies that the reachable nodes could hold, so an unreachable host counted as one that does not exist.

**Fix.** The registered nodes determine the required hosts and zones. The status names the unreachable ones.

One case keeps the lower number: the only unreachable node is a gateway without a lease. The manual's removal stops a gateway, waits for the status, and only then
unregisters it, so a cluster that shrinks to two hosts would wait forever. Three replicas on hosts of their own never reach that case.

A review, by a model, noted that a crashed gateway matches this case once its lease is settled. Exempting only a drained one would not work: the manual,
since 0.2.0, removes a destroyed machine by the same steps. Stopping a second node makes the status fail before any disk is erased.
The command did pass without mentioning the gateway, and now names it (`ReceiptsIT.namesCrashedGatewayInStatusThatPasses`).

The copies of campaigns and settlements stayed on three gateways with `--witnesses 3`. They now follow the receipts' number of hosts.

**Test.** `ReceiptLossTest.requiresThirdCopyWhileThirdHostIsUnreachable`, `passesStatusForRemovalOfOnlyOneStoppedGateway` and
`copiesRestoreTablesToFourGatewaysWithThreeWitnesses`.

**Cost.** No gateway can be removed by the manual's steps while the reachable nodes lack a host or zone that the registered ones have and the copies need.
