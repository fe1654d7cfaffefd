# An outdated copy passed for the archive, and an outdated rescan changed the index

**Found by.** Code reviews, by models. Unit tests showed both.

**How it showed.** A directory without the newest objects gave no error, so a node could upload to it and delete its own segments.
A delayed rescan removed records from the index that a later rescan had found.

**Cause.** Any one indexed object counted as evidence of the archive. `UpdateArchive` had no precondition.

**Fix.** The ledger keeps the extents of the last addition, and a node must find the end of each. A rescan prefers the nodes that do.
An update is refused if unpruned records have left the index since its ledger was read. Refusing it after any change was rejected: uploads would starve a long rescan.

A rescan also indexed failed uploads by their names. It now leaves the records that a node still has to that node's comparison.

**Test.** `ReceiptArchiveTest.refusesOutdatedCopyOfArchive`, `rescanDoesNotIndexFailedUpload` and `refusesRescanThatAnotherHasOvertaken`.

**Cost.** Each check lists up to 16 more directories. If the newest object is lost, archiving stops until a rescan.
A copy that is still current passes; after the next upload, the nodes on the other directory report the error.
