Superseded by [token-lease.md](../token-lease.md).

# A token that was deleted by hand was valid again after a restart

**Found by** an independent test of the admin API, by a model.

**Symptom.** A line was deleted from the file of a replica without a quorum, and the token got 401. The replica restarted
before the quorum returned, and the token got 200 everywhere.

**Cause.** Only the ledger's revocations were written to the file.

**Fix.** A replica also writes its uncommitted revocations, from a thread that never waits for a quorum. The token file may be
read-only, so it also keeps them in its data directory (`RevocationFile`).

**Tests.** `TokenApiTest.keepsUncommittedDeletionAfterRestart` and `keepsUncommittedDeletionAfterRestartWithoutWritingFile`.

**Cost.** One more file, which is written within 100 ms of a revocation.
