Superseded by [write preconditions](../write-preconditions.md).

# A pipelined write undid a later pause

**Found by** an independent test of the admin API, by a model.

**Symptom.** A resumption was sent 1 s after a slow export on the same connection. Another caller's pause got 200, and then the resumption applied.

**Cause.** A socket was not polled while its request was served, and `ArrivalClock` took that for an empty socket.

**Fix.** The socket stays polled until more input arrives. From then until reading resumes, its arrival time does not advance.

**Tests.** `ArrivalClockTest.countsPipelinedRequestsFromBeforeTheyWereSent` and `advancesWhileTheConnectionAwaitsAResponse`.

**A later regression**, found by a model: about 90 of 200 pipelined edits of one campaign got 503, because one that waited unread could not overwrite
its predecessors. The first fix let a write follow the last one that its connection applied to that campaign
(`AbandonedWriteTest.appliesWriteAfterThoseOfItsConnectionEvenWithoutReport`).

That left 503s after a 404, a 412 or an import, and for other targets, which release 0.2.0 did not have (a model's test: 99 of 120 edits, of which every tenth got 412).
Counting every refusal as applied is unsafe: it is recorded unconditionally, so its number can hide another caller's later decrease.

**Fix.** A connection keeps the numbers of its writes (`ConnectionWrites`). A write of uncertain arrival reads its targets' numbers, and those of the open writes that can still
change them. It may overwrite everything below the first that is neither its connection's nor known to be earlier. A refusal joins the connection's numbers only if the same read finds no such write.

**Tests.** `AbandonedWriteTest.appliesPipelinedWritesOfEveryKindEvenWithoutReport`, `appliesWriteAfterRefusedOneOfItsConnectionEvenWithoutReport` and
`refusesPipelinedWriteAfterRefusalThatHidesLaterPause`. On processes, none of 860 pipelined writes of these kinds got 503.

**Cost.** One more read of the ledger for a write of uncertain arrival, and up to 65,536 numbers per connection.
