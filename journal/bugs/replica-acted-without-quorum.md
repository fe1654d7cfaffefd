# A replica acted on a ledger that no quorum had confirmed

**Found by** a code review and an independent test of the wallet, both by models, from the source. It was reproduced in tests, and not on real processes.

**Symptom.** A cut-off leader ran a round of receipt repair, which also stores the list of gateways. A replica without a quorum, such as one on another cluster's
directory, answered a gateway's request for campaigns.

**Cause.** The background tasks compared the leader's name with their own, which also holds for two replicas of one name, and read the ledger without a barrier.
The catalog service had no condition.

**Fix.** The tasks ask the log whether this replica leads, and the repair reads after a barrier. A follower serves campaigns only after its first quorum.

**Test.** `ReplicatedWalletTest`.

**Cost.** One read barrier every 2 s. A gateway that asks a starting replica repeats the request to the leader after 200 ms.
