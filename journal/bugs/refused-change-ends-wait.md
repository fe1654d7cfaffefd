# A refused change of members ended the wait for a running one

**Found by** an independent test of [the wait for a long copy](long-history-exceeds-timeouts.md), by a model.

**Symptom.** After another change was refused, `change-replicas --add` failed, although its change continued and committed.

**Cause.** The leader remembered only the last change, and JRaft refuses a concurrent one asynchronously.

**Fix.** The leader [refuses a concurrent change itself](change-commits-after-refusal.md), so a repeated request joins the running one.

**Test.** `MemberChangeTest.repeatedRequestWaitsForChangeThatOutlastsItsTimeout`.

**Cost.** None.
