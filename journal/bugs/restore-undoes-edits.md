# A restore undid acknowledged campaign changes

**Found by.** It was a documented limit.

**How it showed.** Pauses and decreases since the backup were undone unless the operator remembered them, and new campaigns lost their ids and advertisers.

**Cause.** Only the wallet's disks held them.

**Fix.** Up to three gateways keep the latest state of each campaign, in an append-only file ordered by version. The replica that serves a write
sends what they lack, and replies once one has synced it. The leader repeats that every 2 s. A restore reads the newest whole state, so an import is recovered whole or not at all.
An edit during the restore wins field by field. Copying the audit log was rejected: it grows without bound, and a new gateway would need all of it.

**What remains.** If no gateway can store a change, it is still acknowledged, because campaigns must be editable while no gateway runs. It is lost if the wallet's disks
are lost before a gateway returns. No restore can detect that: the backup and every gateway's disk are the same as without the change.
The first version used only gateways with an open lease, and so missed fenced ones that still answered (`restoresPauseWhileNoGatewayHadLease`). The audit entries since the backup become one for each campaign.

**Test.** `RestoreChangesTest` and `ReceiptsIT`. `restoresPauseThatNoGatewayCouldStore` is expected to fail.
On real processes, 40,033 changed campaigns were equal after each of two restores, for which `finish-restore` took 2.1 and 2.5 s.

**Cost.** Each write waits for a sync on a gateway, or for 2 s if all are silent. Each of those gateways stores up to twice the campaigns' size.
The median `PUT` of a new campaign took 12.6 to 14.2 ms in three runs on four CPUs of a busy machine, against 5.6 to 5.9 ms in 0.2.0. That includes this release's other changes to writes.
