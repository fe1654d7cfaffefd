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
once the leader's ping is 0.25 s overdue. A follower counts them only if every gateway with a lease is connected to it:
otherwise a partition between gateways and bidders would move the leadership back and forth. The leader ends a bidder's
stream when its ping is 1.25 s overdue, which leaves time for the transfer. In the simulator no stream ends, unless the
partition drops only the bidders' packets: they then notice it after 2.5 s, and are bidding again within 4 s.

Waiting for the connection to close (2.5 s) was simpler, but a bidder that had lost every replica then kept its stream for
4.5 s, and an existing scenario requires 2 s. A limit of 1.5 s overdue passed that scenario, but left no time for the reply
to the gateway: one simulator seed had a bid after 2,001 ms.

Three of 204,000 seeds still had a bid after 2,073 to 2,267 ms. The gateway had stopped routing to the bidder in time, but
let its offers in flight finish. With a deadline of 1 s, one waited 750 ms for a grant that the bidder could not request.
A shorter timeout would only cover some deadlines, so the gateway now voids such an offer instead of sending it, and repeats
the auction if there is time. The last bid thus precedes the wallet's notice, whatever the deadline: one ping interval
(0.5 s up to 512 connections), plus 1.25 s, plus the wait for the next reply that lists isolated streams.

## A slow leader

Superseded by [leader-transfers.md](leader-transfers.md).

On shared machines one replica is often several milliseconds further from the gateways than another, and a grant has only
about 4 ms. Each gateway times a probe to every replica four times a second, which adds 128 messages/s at the leader of
32 cells. A follower asks for the leadership when, for 0.5 s, most gateways reach it in under half the leader's time and at
least 2 ms sooner. In the simulator a leader with 3 ms of extra delay is replaced within 2 s, and one with 0.5 ms stays.

| option | why not |
|---|---|
| The leader judges itself by its share of late grants | The share also rises with slow gateways, and names no better replica |
| Replicas time each other | It measures the wrong paths: grants go to gateways |
| A fixed time between transfers | A leader that is slow because it leads would be replaced for ever |

The hold time starts at 5 s and doubles with each short term, up to 10 minutes: when every leader is slow, there are six
transfers in 200 s.
