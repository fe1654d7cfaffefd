# A restore trusted gateways that had all been removed

**Found by.** Reasoning about the admission of gateways, by a model.

**How it showed.** On real processes, both gateways were stopped and removed, and a third spent a budget. A restore with the first two passed, and the campaign bid 380,000 of 200,000 micros.

**Cause.** After the last gateway's removal, no earlier disk learns of its successor.

**Fix.** The ledger refuses that removal until the operator states that the gateway's directory is erased. Every outdated list then leads to a gateway without a list,
and the restore is refused. The restore itself cannot detect the case: its backup and disks equal those of a wallet that was lost before the removals.
Confirming every restore was rejected, because it breaks each scripted one.

**Test.** `RestoreEvidenceTest.removesLastGatewayOnlyOnceItsDirectoryIsErased`.

**Cost.** `node remove` of the last of several gateways needs `--confirm-erased`.
