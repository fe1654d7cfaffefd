# A change of members committed after a later one got 409

**Found by** an independent test of the admin API, by a model.

**Symptom.** An abandoned replacement was still copying the ledger. The removal of the new replica got 409 "not in members", and the replacement then committed.

**Cause.** A change was validated against the current members before JRaft could refuse it as concurrent. The replica that received the request also
refused an alias or a foreign replica, in no order with the leader's changes.

**Fix.** While a change runs, the leader answers any other with 503, and names the running one. Only the leader calls a change invalid, after it has
counted it, so that an earlier request that is still on its way is refused.

**Test.** `MemberChangeTest.callsNoChangeInvalidWhileEarlierOneCanStillCommit`.

**Cost.** None.
