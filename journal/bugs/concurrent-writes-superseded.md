Superseded by [write preconditions](../write-preconditions.md).

# Concurrent writes to one campaign got 503

**Found by** a measurement of the [abandoned write fix](abandoned-write.md), which caused it, by a model.

**Symptom.** With 16 closed loops on one campaign, 6 to 11% of the writes got 503 `superseded`. In 0.2.0 none did.

**Cause.** Each round of proposals had one winner, and a loser could repeat its proposal only within 300 ms of its arrival.

**Fix.** Every campaign write takes its number when its headers arrive, as only large imports did, and waits for the open writes with
lower numbers (`WriteSequencer`). A write never applies after one with a higher number. A write proceeds once no earlier one has ended for about 1 s.

**Tests.** `AbandonedWriteTest.appliesConcurrentWritesInArrivalOrderAfterTheArrivalWindow` and
`refusesNumberedRaiseAfterLaterWriteWithinArrivalWindow`. On processes, with three replicas on 4 CPUs and `tmpfs`, one run each:

| writers | 503 before | 503 after | median before, ms | median after, ms |
|---|---|---|---|---|
| 16, one campaign | 134 of 1,600 | 0 | 69 | 154 |
| 128, one campaign | 1,018 of 1,280 | 0 | 316 | 1,269 |
| 8 and 8 small imports, one campaign | 55 of 480 | 0 | 30 | 185 |
| 16, new campaigns | 0 of 1,600 | 0 | 20 | 61 |
| 1 | 0 of 300 | 0 | 4.6 | 11 |

**Cost.** A write takes two commits. A write whose replica fails, or whose upload stalls, delays the next of its campaign by about 1 s, and an import
delays all for up to 4 s.

**The command line's retry** at first overtook the waiting writes, and all callers shared one record of an expected retry: nine pauses against four closed loops caused 28
refusals in 800 writes. A superseded attempt now stays open for 200 ms, and the retry that names it in `X-Retry-Id` takes over its number. None of 1,600 was then refused
(`delaysOtherWritesUntilSupersededCallerHasRetried`, `keepsTheNumberOfEachSupersededCaller`).
