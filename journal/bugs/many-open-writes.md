Superseded by [write preconditions](../write-preconditions.md).

# Over 1,024 open writes superseded each other

**Found by** a code review, by a model, and reproduced on processes.

**Symptom.** One connection pipelined 1,500 writes of one campaign, and 1,212 got 503 `superseded`.

**Cause.** The ledger kept 1,024 open writes. An evicted one was recorded under a new number, above those of all that waited behind it.

**Fix.** It keeps 16,384. One read of a connection returns at most 1 MiB, which holds fewer authorized writes. All 1,500 then got 200.

**Test.** `WriteOrderTest.appliesEveryOpenWriteOfDeepPipeline`.

**Cost.** The open writes of replicas that crashed stay in the ledger for longer, which at first [slowed later edits](expired-open-writes-slow-edits.md).

**Still open.** A write waits at most 5 s for earlier ones of other connections, and then supersedes them. With 15 connections that pipelined 100 writes each, 1,280 got 503, against 1,364
with the old limit. Release 0.2.0, which did not order them, applied all in 23 s. With 1,500 connections, 1,411 got 503, and 1,470 in that release.
An unlimited wait would let such a queue delay a pause until its caller times out, and an earlier write must not apply after that pause.
`AbandonedWriteTest.appliesQueuedWritesThatOutlastTheDelayOfLaterWrite` is expected to fail.
