# Replacing every member at once stopped all bidding

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** The change returned 200, and 45 s later every request was `unavailable`.

**Cause.** Replicas announced only the addresses in the ledger. A new one registers after it has joined, and removed ones never apply that entry.

**Fix.** A replica also announces the members that have answered its probes. The leader announces the added replicas before it starts the change.

**Limit.** A node that reaches no old replica from the start of the change until they stop needs a restart with the new addresses.

**Tests.** `MemberChangeTest.announcesReplacementsOfEveryMemberThroughOldLeader` and `ReplicatedWalletTest.announcesMemberThatHasNotRegistered`.

**Cost.** None.
