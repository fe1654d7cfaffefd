Superseded by [write preconditions](../write-preconditions.md).

# A busy replica refused one caller's sequential writes

**Found by** an independent test of the [abandoned write fix](abandoned-write.md), which caused it, by a model.

**Symptom.** While 256 connections polled `/healthz` in closed loops, a lone writer got 503 with `"superseded": true`.

**Cause.** A request counted from the last moment at which all sockets were empty. A saturated loop had no such moment, so the
caller's own previous write counted as a later one.

**Fix.** `ArrivalClock` tracks each socket, and the accept queue, by itself. For a queue that is never empty, it reads the queue's length at
each accept: a connection beyond that length arrived later (`AcceptQueueHistory`).

**Test.** `ArrivalClockTest`.

**Cost.** One system call per connection to a replica.
