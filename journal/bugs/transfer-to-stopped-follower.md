# A leadership transfer chose a stopped follower

**Found by** one run of the project's tests.

**Symptom.** The transfer waited 30 s and failed.

**Cause.** The leader's list of live followers is up to two election timeouts old, and has every member just after an election.

**Fix.** The leader probes the successor immediately before the transfer, and takes the next one if it does not answer. A named
successor that does not answer is refused without ending the term. One that fails after its answer still costs an election.

**Test.** `RaftLogTest.transfersLeadershipToFollowerThatStillRuns`.

**Cost.** One round trip before a transfer, or up to 1 s for a follower that has just been paused.
