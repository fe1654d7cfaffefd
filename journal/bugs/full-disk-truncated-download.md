# A full disk truncated a downloaded snapshot

**Found by** an independent test of storage, by a model.

**Symptom.** The last write of one file got `ENOSPC`. The follower then exited at every start, or lacked a history file.

**Cause.** JRaft ignores a failed flush of a downloaded file.

**Fix.** [Downloads are verified](damaged-history-file-spread.md) before they replace the last snapshot. JRaft still ignores a failed sync; the next start or scrubbing finds that damage.

**Test.** `SnapshotCopyTest`, in which the leader sends the truncated or damaged file.

**Cost.** None beyond that fix's.
