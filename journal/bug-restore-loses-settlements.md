# A restore lost the settlements of crashed gateways

**Found by.** Both effects were documented limits. An independent test, by a model, found that one failed log write has the second too.

**How it showed.** `spent_micros` could fall in a restore. A restore was refused once a gateway that had ever crashed since the backup was removed.

**Cause.** Bidders' reports and write-offs were only in the ledger, and a log that ends in a crash has no closing record to prove a copy whole.

**Fix.** The leader copies the recovered receipts, the streams that no gateway closed, and the needed length of each closed lease's log to three gateways, whenever the leases change.
`node remove` and a write-off do so before they reply. The restore charges those streams as the wallet did, and accepts a copy of that length.

**What remains.** A report can show a settlement before its copy exists. Holding reports back was rejected, because they must stay current without any gateway.
The copy is not used after a prune of receipts newer than the backup, or above 16 MiB, because the restore is one Raft entry. The logs then decide, as before.

**Test.** `RestoreSettlementsTest`, in which `keepsPresumedSpendThatNoGatewayHasStoredYet` is expected to fail. On real processes, with a gateway killed under load and removed,
spend, receipts and daily rows were equal after each of two restores, under both durabilities.

**Cost.** Each change of the leases sends all unpruned recovered receipts to three gateways again.
