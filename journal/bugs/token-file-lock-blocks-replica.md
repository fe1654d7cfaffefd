Superseded by [token-lease.md](../token-lease.md).

# A paused process blocked the token API of other replicas

**Found by** a rerun of an independent test of tokens, by a model, in which one revocation got no response in 30 s. That run left no thread dump.
Holding the token file's lock from outside gives the same symptom every time.

**Symptom.** While another process held the lock, creations and revocations got no response, and a token whose line was deleted stayed valid on all three replicas.
Replicas that share a secrets directory each take the lock within 100 ms of a change, and the test paused one at that time.

**Cause.** The handler waited for the lock without a timeout. It also held the monitor that the reader of the file needs.

**Fix.** The wait for the lock holds no monitor. A call waits 5 s for its record, which is otherwise written once the lock is free.

**Failed attempt.** The timeout first completed the task's own future, so a record that was still queued was never written. A check on processes found that.

**Test.** `ReplicaTokensTest`.

**Cost.** If the replica exits before the lock is free, its file lacks the new secret. The caller has it.

**Limit.** A `token` command with `--secrets-dir` still waits for the lock, because the holder would overwrite its change.
