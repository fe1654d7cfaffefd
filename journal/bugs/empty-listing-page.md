# An empty page blocked the archive

**Found** by an independent test of receipts, by a model. A truncated listing without keys made deletions and `rescan-archive` fail.

**Cause.** The client never followed a continuation token, and the reader searched only one page for a position.

**Fix.** Both continue until they have a result or the listing ends.

**Test.** `S3FaultTest.followsContinuationTokenOfEmptyPage`.

**Cost.** A read of a lost position lists the rest of its log's objects.
