Superseded by [write preconditions](../write-preconditions.md).

# The command line's retries waited for a silent replica

**Found by** an independent test of the clients, by a model.

**Symptom.** With the first listed replica paused and four callers editing a campaign, `campaign pause` and `campaign import` lost all 20 attempts, in 46 and 53 s.

**Cause.** Every 503, also a `superseded` one, made `AdminClient` probe the replicas again. The silent one took 2 s, and [other writes wait 200 ms](pause-under-concurrent-edits.md) for a retry.

**Fix.** A write selects its replica once, for all its attempts and their write counts. Any other failure ends the write, as before.

**Not chosen.** Keeping the selection after a 503 with a `retry_id` would still probe after a superseded retry, which has none, and before every request while no replica is ready.

**Test.** `AdminClientTest.repeatsSupersededWriteWithoutProbingReplicas`.

**Cost.** None measured.
