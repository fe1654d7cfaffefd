# A stalled disk on the leader stopped the wallet

**Found by** an independent test of wallet replication and storage, by a model.

**Symptom.** Once the leader had 16,384 batches or 256 MB unsynced, all bidding stopped until the stall ended, although two replicas were healthy.

**Cause.** JRaft refused an entry, which ends the term. It syncs the next term before it stops its replicators, so heartbeats continued and
nobody started an election.

**Fix.** The RPC client sends no entry or heartbeat once the node has left the leader's state, or while one log write has taken over 2 s.
A stalled replica also refuses the requests that would block on its disk. In one run on real processes, a follower led within 3 s of the stall's start.

**Not chosen.** A leadership transfer, which needs JRaft's lock. A stalled write can hold that.

**Test.** `DiskStallTest`, for a stalled log and a stalled vote.

**Cost.** A stall of over 2 s on the leader costs an election, also when every replica's disk has stalled.
