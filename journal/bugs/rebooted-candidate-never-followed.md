# A replica that rebooted as a candidate never followed the leader

**Found by** reading the vote filter, by a model, and reproduced in a test.

**Symptom.** The replica did not catch up within 30 s, while the other two served.

**Cause.** Its stored term was above the leader's. The filter refused the leader's requests, so the leader never learned of that term, and the others refused its pre-votes.

**Fix.** An open filter passes a request below the stored term to JRaft, which refuses it with that term.

**Test.** `RestartRecordTest.rejoinsAfterRebootAsCandidateOfLaterTerm`.

**Cost.** One election in that case, as in plain Raft.
