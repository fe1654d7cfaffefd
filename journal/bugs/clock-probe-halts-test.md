# The clock probe halted the JVM of a test

**Symptom.** `ReplicatedWalletTest` ended its JVM with status 70 in 1 of 5 runs.

**Cause.** The `clock-probe` thread outlives a closed `RaftLog`, and asked JRaft for the members. That reads the last log id from RocksDB,
which throws `DB not initialized or destroyed` once it is closed. A running replica never closes its log, so only tests were affected.

**Fix.** `RaftLog.listMemberAddresses` returns the list of the last probe, and does not call JRaft. With the old method the test
halted in its first run, with that stack. With the new one it passed 22 runs in one JVM.

**Wrong guess.** An idle leader's time stamp could reach a node that is shutting down, but `JRaftNode.submitTask` handles that.
