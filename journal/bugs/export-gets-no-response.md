# An export from a failing archive got no response

**Found** by an independent test of receipts, by a model. The connection closed without a status line, and the cause was shown nowhere.

**Cause.** The 200 response started before the first read.

**Fix.** An export first checks that every archived record has an object, and starts its response with the first rows. A later failure
still cuts the response off, and is logged. Daily rows start their response in the same way.

**Test.** `ReceiptArchiveTest.answersExportThatNeedsFailingArchiveWithCause`.

**Cost.** An export lists the archive twice.
