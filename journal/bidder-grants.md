# Grants that the bidder requests

## Problem

A grant that the gateway requests takes four hops: to the bidder, back, to the wallet, and back. With a C relay on 131
machines at 250,000 requests/s, 3.5-4.4% of such grants were late. When the bidder asked and the wallet answered the
gateway, in three hops, 0.6-1.4% were.

## Safety

The answer and its offer now travel separately. A model with three offers, a budget of two and one election found a
counterexample without each of four rules, and none with all of them (141,370 states). `simulator/mutate` removes each:

| Rule | Without it | First failing fault seed |
|---|---|---|
| An unused grant funds only an offer with no unanswered request, its bidder's included | The ledger keeps one grant per offer, so it loses the second | 1,637 |
| A grant whose offer has not arrived is never reused | The stream's close has released it | 2,096 |
| Such a grant is discarded at a term switch | The election lost it, and the switch did not report it | 5,363 |
| Closing a stream releases its remaining grants | They stay leased | 1,598 |

The third survived 5,000 seeds until the simulator got a fault for it: hold the offer back, cut the leader off from its
followers, and elect another.

The model treats a discarded grant as an answer. That is safe only with one campaign and one price: the ledger may hold
the discarded grant, and would then ignore another campaign's reused grant for the same offer. So the product leaves the
request unanswered.

## When the bidder asks

- The gateway tells its bidders which campaigns it cannot pay for. These hints wait for the next update, because a small
  slice empties often and each change would otherwise wake every bidder.
- The bidder lists candidates only down to the first that the cell can pay for. A longer list drains the wallet's part of
  the runners-up. If that list is refused and the hint was stale, the gateway asks for the rest.
- The bidder may ask only while the cell has no unanswered request, so a cascade still costs the leader about one batch
  per cell and round trip. Wider permissions made cascades worse, as the last table shows.

## Results

The simulator at full size with memory grants, with the permission switched off and on. Zipf demand ran for 3 s, and
cascades for 2 s.

| Workload, network, round trip | Seed | Late grants, % | Linearized misses | Grant batches/s |
|---|---|---|---|---|
| `zipf`, `tunneled`, 3 ms | 3001 | 18.5 to 5.6 | 86 to 35 | 289 to 314 |
| | 3002 | 24.9 to 8.9 | 54 to 30 | |
| `zipf`, `tunneled`, 2 ms | 3002 | 1.6 to 1.3 | 25 to 21 | |
| | 3003 | 1.4 to 0.9 | 24 to 28 | |
| `cascade`, `uniform`, 2 ms | 3001 | 0 to 0 | 0 to 0 | 7,402 to 7,830 |
| `cascade`, `tunneled`, 2 ms | 3001 | 3.0 to 3.9 | 10,768 to 10,318 | 5,219 to 5,325 |

The gain appears where four hops barely fit. At 2 ms the remaining misses have other causes, and cascades are served by
the gateway either way. A third seed at 3 ms gave no result: with and without the permission, it ended with a failed
deadline check, which in the one run inspected came from a shed request. The product's gain on real machines is not measured.

Linearized misses of a 2 s `cascade` on `tunneled` with seed 3001, at a later commit:

| The bidder may ask, if the cell has a token | 2 ms round trip | 3 ms |
|---|---|---|
| **While no request is unanswered** | 4.0% | 20% |
| While the oldest unanswered request is younger than a quarter of the deadline | 44% | 34% |
| Always | 33% | 36% |
