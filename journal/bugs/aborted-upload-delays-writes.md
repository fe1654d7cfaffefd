Superseded by [write preconditions](../write-preconditions.md).

# An aborted import delayed every campaign write

**Found by** an independent test of [the order of writes](concurrent-writes-superseded.md), by a model.

**Symptom.** A pause took 3.9 s after the caller of an import had closed its connection during the upload.

**Cause.** A write opens with its headers. Only its handler dropped it, and that starts after the body.

**Fix.** The server cancels a prepared request whose connection closes, whose body is too large or whose token is revoked. The pause now takes 0.06 s.

**Test.** `AbandonedWriteTest.dropsImportWhoseUploadIsAborted`.

**Cost.** One commit per aborted write.
