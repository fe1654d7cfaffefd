# An export repeated bids from before a prune

**Found** by an independent test of receipts, by a model. `export --to T`, `prune --before T` and `export` gave 10 bids twice.

**Cause.** A prune keeps the old bids that follow a newer one in their stream.

**Fix.** The ledger records how far the prune read such bids, and exports omit them. Starting the export at the cutoff was rejected: it
would also omit an old bid that was charged after the prune, and so is in neither export.

**Test.** `ReceiptApiTest.exportsEachBidOnceAroundPrune`.

**Cost.** A new field in the ledger. A prune of release 0.2.0 keeps the old behavior until the next prune.
