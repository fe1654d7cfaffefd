# An abandoned write undid a later decrease or pause

**Found by** an independent test with random faults and recorded histories, by a model.

**Symptom.** A cut-off follower received a raise. The client timed out, its FIN was lost, and it lowered the budget through
the leader. After the heal the raise committed, and 20 times the acknowledged budget was spent (9 of 12 rounds).

**Cause.** The replica read the write count, which is the write's precondition, after a barrier that waited through the
partition. It also repeated a superseded write for 5 s. Both relied on an open socket as proof that the caller still waited.

**Fix.** The precondition is the count at the request's arrival, however long the barrier, the parsing or the staging takes.

- Each replica records its write count over time (`WriteCountHistory`).
- Every 25 ms the HTTP loop looks for a moment at which its accept queue and sockets are empty, and a request counts from the last
  one (`ArrivalClock`). One that waited in the socket of a paused process therefore counts from before the pause.
- Writes that the replica learns of within 300 ms of that moment still count as earlier, while the caller is connected. A
  follower learns of a commit after the leader has answered it, so without this window a caller's own previous write could
  supersede its next one, and so could any concurrent writer.
- A campaign write [takes a number on arrival](bug-concurrent-writes-superseded.md), which ends its window.
- The command line reads the count first and sends it as `X-Write-Count`, which needs no clock and has no window. It repeats
  a superseded write, since it knows that it is still waiting.
- A change of replicas had the same gap while it searched for the leader. It now commits an empty write first.
- Absent campaigns, nodes, tokens and leases shared one target. Each name now has its own, up to a hash collision.

**Not chosen.** `If-Match` in the command line: a later write that changes nothing keeps the entity tag.

**What failed.** A model that tested the first fix broke it in three ways.

- Requests counted from the fourth last tick of a timer. Behind 100 health checks in the accept queue, a raise was read later than that.
- With `X-Write-Count`, the command line lost every race against four closed loops. Their writes now wait up to 200 ms for its retry.
- A count that was read during an [open import](bug-import-refused-during-edits.md) included that import. A caller's count is now
  also compared with the import's commit.

**Limits**, for writes without `X-Write-Count`. Each has a test that is expected to fail.

- A request that a proxy held has the same bytes and arrival time as one that was just sent, and that one must apply. No fix is possible.
- A fault of under 300 ms can delay the numbering on one replica while a later write is answered by another. On processes, a raise in the socket of a
  follower that was paused for 100 or 200 ms overwrote a decrease sent 40 ms later; after 400 ms it got 503. That follower sees the same if the raise was sent after the
  decrease, or together with it, so any rule that refuses the first case refuses some of the others.

An attempt without a window delayed each answer by 50 ms, so that the other replicas knew of the write. No decrease was overwritten (2 rounds), and 150 sequential
writes succeeded, but 116 of 400 writes by 4 concurrent writers got 503, and 828 of 1,600 by 16. A window only for writes that loosen nothing would not help those 4,
whose budgets rose with each request. Not built: a round through all replicas before each commit, followed by applying concurrent writes from the loosest to the strictest. It would
delay every pause by the slowest replica, and protect neither prices nor targeting.

**Tests.** `AbandonedWriteTest`, `ArrivalClockTest` and `AdminClientTest`. On processes, 8 requests waited in the sockets of replicas that were paused for
0.5 to 3 s, and a proxy held 2 of the command line. All 10 undid a later write in 0.2.0, and none does now (one run each).

**Cost.** A write that waits through a fault while its target is written gets 503 and must be repeated. The command line makes one more call per write. A wallet's HTTP loop probes 40 times a
second. The ledger's format changes.
