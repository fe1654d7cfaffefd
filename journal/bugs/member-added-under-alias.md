# A replica that was added under another host name never served

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** `add=localhost:PORT` for a replica that advertises `127.0.0.1:PORT` got 200, and left one unreachable member.

**Cause.** A member's id is the text of its address, and nothing compared it with the replica's own.

**Fix.** The change gets 409 with the advertised address. So does one that adds a replica of another cluster.

**Test.** `MemberChangeTest.refusesReplicaUnderAnotherAddressThanItAdvertises`.

**Cost.** None.
