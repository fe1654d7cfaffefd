# A prune removed a write-off from reconciliation

**Found** by an independent test of receipts, by a model. `write_offs` was empty after a prune.

**Cause.** It was the sum of adjustments, which a prune removes.

**Fix.** The ledger keeps each written-off lease's pruned total.

**Test.** `ReceiptApiTest.namesWriteOffAfterPrunes`.

**Cost.** A new field in the ledger. What an earlier release pruned stays unnamed.
