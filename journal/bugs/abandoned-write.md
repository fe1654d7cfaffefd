Superseded by [write preconditions](../write-preconditions.md).

# An abandoned write undid a later decrease or pause

**Found by** an independent test with random faults and recorded histories, by a model.

**Symptom.** A cut-off follower received a raise. The client timed out, its FIN was lost, and it lowered the budget through
the leader. After the heal the raise committed, and 20 times the acknowledged budget was spent (9 of 12 rounds).

**Cause.** The replica read the write count, which is the write's precondition, after a barrier that waited through the
partition. It also repeated a superseded write for 5 s. Both relied on an open socket as proof that the caller still waited.

**Fix.** Writes are numbered in the order of their arrival at any replica, and none applies after one with a higher number.

- A request's arrival time is the kernel's time of its connection's last data. The HTTP loop also bounds it from below, by probing its
  accept queue and sockets every 25 ms (`ArrivalClock`).
- A replica with an unnumbered write asks all replicas to drain their sockets and to report theirs, with their ages. It proposes all of them in one entry, oldest
  first (`WriteNumberer`). A report with a round trip over 5 ms is requested again, up to twice. No clocks are compared.
- It waits 250 ms for a report, and then 10 ms until that replica answers again. The entry names the replicas that reported. One that is
  not named lets its waiting writes overwrite only what it knew when they arrived (`PendingWrites`), so safety does not depend on the wait.
- Tokens, nodes, leases, replicas, prunes and restores are numbered as campaigns are (`OrderedWrite`). A pipelined request is numbered when it is decoded.
- The command line reads the write count first and sends it as `X-Write-Count`, which also covers a proxy. It repeats
  a superseded write, since it knows that it is still waiting.
- A change of replicas had the same gap while it searched for the leader. It now commits an empty write first.
- Absent campaigns, nodes, tokens and leases shared one target. Each name now has its own, up to a hash collision.

**Not chosen.** `If-Match` in the command line: a later write that changes nothing keeps the entity tag.

A round that waits until each replica has numbered its own writes: two replicas with one write each would wait for each other.

**What failed.**

- The first fix counted every write that a replica learned of within 300 ms of a request's arrival as earlier. A raise in a follower that was paused or cut off
  for less then overwrote a later decrease. Without that window, 116 of 400 writes by 4 concurrent writers got 503.
- The kernel's age of a request can be a tick too high, which reordered two that one replica had read at once. A tick is now subtracted (`ArrivalEstimateTest`).
- A model that tested the numbering found two holes. Over a link with 100 ms of delay, a reported write seemed later than it was: a report of writes that takes over 20 ms now
  counts as missing, so concurrent writers on such a link can get 503. The rest of a large body moved its request's arrival to the end of a pause: such a request that may have waited over 40 ms
  now overwrites only what its replica knew before.
- Another model showed that a pipelined request moves the arrival of an unread one, even without a fault: a raise overwrote an answered decrease in 11 of 12 rounds, and now in none.
  Once a connection has pipelined, its writes have the same limit of 40 ms. That is decided when a write gets its number, because the next request is decoded after it.
- Both rules missed the rest of a small body and a partial request. [A count of segments](later-data-moves-arrival.md) replaced them.
- Requests counted from the fourth last tick of a timer. Behind 100 health checks in the accept queue, a raise was read later than that.
- With `X-Write-Count`, the command line lost every race against four closed loops. See [its retry](concurrent-writes-superseded.md).
- A count that was read during an [open import](import-refused-during-edits.md) included that import. A caller's count is now
  also compared with the import's commit.

**Limits**, for writes without `X-Write-Count`.

- A request that a proxy or the network held has the same bytes and arrival time as one that was just sent, and that one must apply. No fix is possible. A test is expected to fail.
- Two writes that arrive within a round trip between replicas, plus two kernel ticks (8 ms), or within 40 ms if one is read from several TCP segments, apply in either order.
  The kernel's times are no finer, and replicas compare no clocks. Refusing all such writes failed 116 of 400, as above.
- Over a link of more than 20 ms, the order of concurrent writes is unknown, so one can get 503.

The last two also have tests that are expected to fail.

**Tests.** `AbandonedWriteTest`, `WriteOrderTest`, `ArrivalClockTest` and `AdminClientTest`. On processes, a raise, an import or a token's creation was followed after 20 ms by its opposite through another
replica, during pauses and partitions of 50 to 400 ms. With the window, the first write won 21 of 50 rounds. It now wins none, with three replicas or five.

**Cost.** Three replicas on 4 CPUs and `tmpfs`, one run each on a shared machine. No write got 503.

| writers | median with the window, ms | median now, ms |
|---|---|---|
| 1 | 20 | 14 |
| 16, one campaign | 129 | 110 |
| 128, one campaign | 1,219 | 1,364 |
| 16, new campaigns | 43 | 48 |
| 1, a follower killed | 10 | 11 |
| 1, a follower paused | 13 | 21 |

The first write after a replica falls silent takes 250 ms longer. A write that waits through a longer fault while its target is written gets 503, and so did 5 of
480 concurrent writes just after a paused follower had resumed. The command line makes one more call per write. A wallet's HTTP loop probes 40 times a
second. The ledger's format changes, and replicas have one more protocol.
