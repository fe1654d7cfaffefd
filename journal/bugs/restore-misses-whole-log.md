# A restore passed although a whole log was missing

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The only gateway was stopped, a second one spent a budget, and the wallet's disks were lost. With the second one down or removed,
`finish-restore` passed, and the campaign bid 380,000 of 200,000 micros.

**Cause.** The restore learned of leases only from the directories that it found, and of gateways from a file that a stopped gateway had missed.
All three copies of a log could be on wallet replicas.

**Fix.** The stored membership lists every lease, and the restore needs a log for each. One copy of each record goes to a gateway.
A gateway takes no bidder before its own disk has a membership that admits it, and the leader admits a new name only after an admitted
gateway has stored it. By induction, the gateways of any membership together know of a later one, if there is one.
Where that argument fails, the operator confirms the list: in a cluster that has only ever had one gateway, which must be replaceable while it is down,
after a gateway has lost its directory, and on data of an earlier release.

Always asking for confirmation was rejected, because it breaks every scripted restore and proves nothing. The first version trusted an
earlier release's file if it named two gateways. A second independent test, by a model, overspent through that, so it now needs confirmation too.

A removed gateway's disk still holds the list from before its removal. If all gateways were removed while down, and a restore starts those and none
of their successors, nothing reveals it. [The last removal is now guarded](restore-trusts-removed-gateways.md).

**Test.** `RestoreEvidenceTest`, `CopyPlacementTest`.

**Cost.** A new gateway does not bid while all registered ones are down, until one returns or they are removed. Each start waits for one or two rounds of the leader.
Each store syncs one small file every 2 s. The ledger format and the store protocol have new fields.
