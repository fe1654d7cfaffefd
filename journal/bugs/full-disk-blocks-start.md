# A gateway could not start on a full disk

**Found** by an independent test of storage, by a model. It exited with "No space left on device", so it never deleted its pruned receipts.

**Cause.** The pid file was replaced by a new file.

**Fix.** An existing pid file is overwritten. A file system that copies on write can still refuse that.

**Test.** `PidFileTest`.

**Cost.** None.
