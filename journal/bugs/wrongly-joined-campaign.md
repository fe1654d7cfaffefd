# A wrongly joined campaign (not reproduced)

**Found by** two unit tests, [in one JVM](../large-inputs.md#an-unexplained-failure). The cause is still unknown.

**Attempts.** The join of that time shared one buffer, the marker of an omitted part, and only compared or duplicated it. Today's join shares
none. A stress program joined random pairs of 64 campaigns for 1.5 s in each JVM, on JDK 25.0.3, and compared each result with the
expected bytes. The old and the current code each ran in 160 JVMs with `ReduceAllocationMerges`, under four sets of inlining and
compiler stress options, and in 40 with the shipped options. No join was wrong.

**Change.** Tests now run with `conf/common.jvm`, as every node does. A node still checks each join, and halts on a wrong one.

**Test.** None shows the failure. No input is known to cause it, so a test that is expected to fail would have to fake the wrong result.
