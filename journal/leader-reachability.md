# A leader that the cells cannot reach

Raft keeps a leader that its followers hear. Cut off only from gateways and bidders, it stopped all bidding.

| option | result, by argument |
|---|---|
| The leader steps down when most cells are silent | Oscillates when the cells are dead, or reach no replica. |
| Followers relay the cells' messages | Adds a hop to each grant, and a second path to test. |
| Gateways report a closed connection | Takes over 2 s, and quorum leases are fenced after 750 ms. |
| **A follower asks for a transfer when most gateways reach it and not the leader** | Chosen. |

A gateway probes every replica after 100 ms without a reply from the leader. The leader answers without a commit, so slow
disks cause no transfer. Four answered probes prove contact with a follower in both directions. Each transfer raises the
number of gateways served, so none is undone.

The first version made one needless transfer in each of seven other scenarios. The three that were examined followed a
cold start, within 0.4 s of a slow leader's announcement. A leader now
refuses requests in its first second.

In one run each, the three `partition-leader-from-cells*` scenarios had no failed request. Under quorum durability 911
failed, at 2,000 requests/s. No cell was fenced.

## Bidders

A leader that only the bidders could not reach stayed, and told the gateways to end every stream. Bidders now probe too,
once the leader's ping is 0.5 s overdue. A follower counts them only if every gateway with a lease is connected to it:
otherwise a partition between gateways and bidders would move the leadership back and forth. The leader ends a bidder's
stream when its ping is 1.5 s overdue, which leaves time for the transfer. In the simulator no stream ends, unless the
partition drops only the bidders' packets: they then notice it after 2.5 s, and are bidding again within 4 s.

Waiting for the connection to close (2.5 s) was simpler, but a bidder that had lost every replica then kept its stream for
4.5 s, and an existing scenario requires 2 s.
