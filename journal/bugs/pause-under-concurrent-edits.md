# A pause got 412, or a body that did not match its entity tag

**Found by** an independent test of the admin API, by a model.

**Symptom.** While four callers replaced a campaign in closed loops, 59 of 163 pauses without `If-Match` got 412, and 100 others
got a budget that the version in their `ETag` never had.

**Cause.** A pause was a compare-and-set with 10 attempts, and its response was assembled from reads after the commit.

**Fix.** The ledger sets the status of whichever version it has, and returns the state that each change left. Every write responds
with that state.

**Test.** `RefusedDecreaseTest.answersPauseWithTheStateThatItApplied`.

**Cost.** The ledger decodes and encodes one campaign per pause.
