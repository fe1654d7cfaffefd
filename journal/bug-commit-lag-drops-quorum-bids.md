# A commit lag of 100 ms dropped quorum bids at any deadline

**Found by** an independent tester, a model, who read it in the code. Only the unit test reproduced it.

**Symptom.** Under quorum durability, a request timed out although commits resumed within its deadline.

**Cause.** The leader dropped pending receipts at a fixed commit lag.

**Fix.** The batch states the gateway's deadline, and the limit is at least that, as for grants.

**Test.** `PendingBatchTest`.

**Cost.** 8 bytes per batch.
