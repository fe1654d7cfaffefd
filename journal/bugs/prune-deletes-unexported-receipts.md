Superseded by [prune-digest.md](../prune-digest.md).

# The manual's export and prune lost receipts

**Found** by an independent test of storage, by a model. `export --to T` ran while a lease was in doubt, and `prune --before T` after it settled. 100 of 300 bids
were in neither the file nor the cluster.

**Cause.** An export held the charged bids, and did not check that all bids of its period were charged.

**Fix.** An export of a past period waits until every lease has reported up to its end, and otherwise fails. Receipts that are found
after a write-off [have their own rule](prune-deletes-late-receipts.md).

**Test.** `ReceiptApiTest.refusesExportOfPastPeriodUntilItsBidsAreCharged`.

**Cost.** Such an export gets 503 while a lease of its period is in doubt.
