Superseded by [write preconditions](../write-preconditions.md).

# The rest of a request hid how long it had waited

**Found by** an independent test of the [order of writes](abandoned-write.md), by a model.

**Symptom.** A raise waited in a follower that was paused for 180 ms. A decrease went to the leader, and then the raise's last 10 bytes, or the first 7 of a next request, arrived.
Both writes got 200, and the raise stayed: 8 of 8 rounds.

**Cause.** The kernel keeps only the time of a connection's last data. The replica guessed from the body's size and from complete pipelined requests whether that data
was later than the headers, and otherwise trusted the time for 300 ms.

**Fix.** `TCP_INFO` also counts the received segments. The time is exact if exactly one has arrived since all input was read. Otherwise a write that may have waited over 40 ms
overwrites only what its replica knew when the socket was last empty. Both guesses and the limit of 300 ms are gone. On processes the raise got 503 in 8 of 8 rounds.

**What failed.** With this alone, 19 to 28 of 640 writes by 16 closed loops that sent headers and body apart got 503. A request that was read just before reading resumed
left its socket unpolled while it was served, so the next seemed to have waited that long. The socket is now polled unless another request is queued
(`ArrivalClockTest.advancesWhileTheConnectionAwaitsAResponse`), and none of 2,560 got 503.
An independent test, by a model, found the same with Python's `http.client` over HTTPS. Its four threads got 503 for 25 of 2,906 writes without that change, and for none of 2,097 with it.

**Not chosen.** The limit of 40 ms for every write, which would also refuse those whose time is exact.

**Tests.** `AbandonedWriteTest.refusesWriteWhoseArrivalTimeWasMovedByLaterData` and `ArrivalClockTest.reportsLaterDataOnlyForSeveralUnreadSegments`.

**Cost.** One system call per read on a replica's HTTP port. A write in several segments gets 503 if it waits through such a stall while its target is written.
