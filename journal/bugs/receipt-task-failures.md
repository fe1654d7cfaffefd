# Receipt tasks could halt a node, or collect threads

**Found** by a code review, by a model. Unit tests showed it for store requests. No trigger is known for the leader's loops.

**Cause.** An unchecked exception in the rollup, archiving, repair, scrubbing or compression ended the process, although none changes money.
Each request that timed out on a stalled disk left a thread. A failed rollup waited 20 times its duration without a limit.

**Fix.** Those tasks log the exception and continue. A store refuses a type of request while eight abandoned ones still run. The rollup
waits at most 10 minutes.

**Test.** `StoreServerTest`. The loops and the delay have no test.

**Cost.** None.
