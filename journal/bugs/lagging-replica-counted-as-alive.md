# A change of members relied on a replica that lacked the ledger

**Found by** a model, from the source. A test reproduced it with a follower that applies nothing.

**Symptom.** The leader removed its only current follower, or passed the leadership on, while the other follower was still copying or repairing
its storage. Nothing commits until that copy ends, which takes minutes with a long history.

**Cause.** A replica counted as alive if it answered a probe.

**Fix.** A remaining member, or the target of a transfer, must complete a read barrier within 1 s. That barrier also ends a repair.

**Test.** `MemberChangeTest.reliesOnNoMemberThatHasNotCaughtUp`.

**Cost.** A barrier in place of a probe. A follower that stalls for 1 s can cause a refusal.
