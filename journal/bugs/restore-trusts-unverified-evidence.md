# A restore indexed a failed upload, and let late receipts hide missing ones

**Found by** an independent test of the operator's tools, by a model, from the code.

**How it showed.** In tests only. A damaged object counted as archived, so its records were neither uploaded again nor replicated.
And a restore did not report a charged bid without a receipt if it found as much in the log of a written-off lease.

**Cause.** A restore indexed every listed object. And it compared the lost wallet's confirmed spend with a total that included receipts which that wallet had never seen.

**Fix.** Records that a node still has are indexed only if the lost wallet had indexed them; the next archiving round verifies the others. The total includes only the late
receipts in the recorded settlements.

**What remains.** Without a usable copy of the settlements, the restore cannot tell which bids the lost wallet had confirmed, and counts all that it finds.

**Test.** `ReceiptArchiveTest.restoreDoesNotIndexFailedUpload` and `RestoreSettlementsTest.refusesRestoreThatLacksChargedBidAlthoughItFindsLateReceipts`.

**Cost.** A restore is refused needlessly if the gateways stored a late receipt's amount and the wallet was lost before it copied that receipt.
