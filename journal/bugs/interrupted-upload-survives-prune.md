# An interrupted upload survived a prune

**Found** by an independent test of receipts, by a model. A gateway was killed during an upload, and its temporary file kept pruned receipts.

**Cause.** Nothing listed temporary files, and a prune cleaned only the logs in the archive's index.

**Fix.** A temporary file has its segment's name, and a prune deletes it with the objects, whether or not the log is indexed.

**Test.** `ReceiptArchiveTest.prunesUploadsThatWereNeverIndexed`.

**Cost.** A restarted leader lists each pruned log's directory once.
