# A commit lag of 100 ms drops quorum bids at any deadline

**Found by** an independent test of the core, by a model, which read it in the code.

**Symptom.** Under quorum durability, a request times out although commits resume within its deadline. Nothing is charged.

**Cause.** The leader sheds pending receipts at a fixed commit lag.

**Fix.** The leader answers in order, so a gateway knows which batches were shed. Each answer that took under 50 ms lets it repeat
one of them. A saturated leader answers slowly, and so gets few.

**What failed.** 9f95d9b admitted them until the lag equalled the deadline. With a saturated Raft link and a 1,000 ms deadline, they then
committed too late, and reports queued behind them: bids fell from 56% to 10% of requests, and current reports from 25 of 74 to 1.
That is worse, so it was undone.

**Test.** `CommitLagTest`. On real processes, two pauses of both followers for 220 ms timed out no request, against 25 each before.

**Cost.** On that saturated link, 39% of requests got bids against 36 to 39% before, and 25 to 35 of 75 reports were current against 30 to 35 (three and two runs).
