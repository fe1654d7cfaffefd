# A leader that drained during an addition skipped its transfer

**Found by** a code review, by a model. A test reproduced it.

**Symptom.** A leader got SIGTERM while a new replica copied the ledger, and exited as the leader. A follower's read then waited 487 ms for the election.

**Cause.** JRaft refuses a transfer with `EBUSY` during a change of the members, and the drain gave up.

**Fix.** Once a successor has answered, the drain ends an addition that has no log entry yet, as the exit would, and starts the transfer under the same lock. While a change
commits, it tries again. The longest read then took 64 ms (one run each), and the repeated addition succeeded.

**Test.** `MemberChangeTest.drainingLeaderTransfersLeadershipDuringAddition`.

**Cost.** One more private field and method of JRaft are used.
