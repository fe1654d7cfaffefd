# A draining leader skipped its transfer

**Found by** a model, from the source of [the check that a successor has caught up](lagging-replica-counted-as-alive.md). A test reproduced it.

**Symptom.** A leader exited without a transfer if each follower lagged for 1 s, although the drain allows 3 s. The wallet then waited for an election.

**Cause.** It asked each follower once.

**Fix.** It asks again until the drain's timeout, while it leads and a follower is alive. A requested transfer that finds only lagging
followers names them, instead of "no follower is alive".

**Test.** `RaftLogTest.transfersLeadershipOnceLaggingFollowersHaveCaughtUp`.

**Cost.** A drain with lagging followers takes up to 2 s longer than its timeout, because a round of questions is completed.
