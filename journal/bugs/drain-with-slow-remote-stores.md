Superseded by [copy-floor.md](../copy-floor.md).

# A gateway's drain timed out while the stores in other zones were slow

**Found by** an independent test of the backups across zones, by a model. It was a regression of [keeping bidders' copies](full-remote-stores-lose-receipts.md).

**How it showed.** With five replicas, and slow links to the four in other zones, 2 of 7 drains failed. The others took 6.7 to 9.4 s. Nothing was lost.

**Cause.** The limit of 5 s was checked only after a failed search or route. Each probe made a slow store a backup again, and each batch to it cost up to 1 s.

**Fix.** The limit is checked before each batch, and then batches skip the other zones for 5 s. Only time with a backlog counts toward it.

**Test.** `BackupForwardingTest.skipsRemoteStoreThatAcceptsOnlyProbesAfterCloseDelay`. On real processes 6 of 6 drains succeeded, in 6.3 to 7.2 s.

**Cost.** A remote store that recovers within those 5 s is used only after them.
