# The wallet leader's packets

## Problem

A leader behind a user-space tunnel forwards about 26,000 packets a second. The simulator counted only protocol messages, but TCP's
counters on a real leader showed twice as many packets. So the simulator overstated the grants that a leader can answer.

## The count

`tunneled` now also counts TCP's acknowledgements (every second packet, or after 40 ms), pings from the production `PingTimer`, token
renewals, and a round of replication for each group of appends. It does not split large messages, which a network with an MTU of
1,500 bytes does. The model was not compared with a real leader again. `congested` keeps its limit on messages.

All figures are from the simulator on `tunneled`, seed 1, one run each. *Dense* is Zipf demand on 128 cells for 3 s: 130,000 requests/s and
4,000 campaigns with budgets of at most 50 USD, which run out about as often as those of the full workload at 1,000,000 requests/s.

| Change, each on top of the previous | Dense: misses | Worst campaign | Packets/s |
|---|---|---|---|
| The new count, standalone bidders | 21,731 | 78% | 25,700 |
| Fewer pings and latency probes | 18,397 | 71% | 25,600 |
| One urgent recall per ms, instead of one to every cell per tick | 7,658 | 57% | 24,600 |
| Embedded bidders | 2,340 | 52% | 19,500 |
| A grant reserve of once the recent demand instead of six times, and one recall per 2 ms | 358 | 14% | 17,500 |
| No round of replication per grant batch | 395 | 16% | 17,100 |
| Reports share the packets of grant batches, and [the rest of the cascade's changes](cascades.md) | 250 | 14% | 16,000 |
| The square-root part (below), at most 33%, with one recall per ms | 262 | 3.6% | 17,200 |

- **Pings.** A replica's idle connections get 256 pings a second in all instead of 1,024, as before at intervals of at most 5 s. A gateway's next
  report replaces the ping that answered each reply. Cost: with 128 to 5,000 connections, a bidder that has lost the wallet is noticed up to
  four times later, which is still within its lease. Fences and reports do not use pings.
- **Not done: bidders without pings.** 8,000 bidders still cost about 6,400 packets a second. The wallet stops a bidder that has lost it, and
  only a ping shows that.
- **Not done: rarer reports.** They are 1,600 a second up to 128 cells. At 50 ms instead of 80, and with half the urgent recalls, dense had 272 misses against 371,
  because refills replace grants, so rarer ones would probably lose.

## The square-root part

The wallet kept a quarter of each remainder. The cells that spend their slices first need about `1.3 sqrt(R N P)` less five times the tolerated
2.5% of the budget, which is less than a quarter of a large budget and more of a small one.

| Rule | Result |
|---|---|
| `sqrt(R N P)` without a limit, while the leader's packets were saturated | Dense: 12,438 misses instead of 7,658, because it adds grants |
| A fixed 12% | Moving crowds on 64 cells, two seeds: 365 and 25 misses instead of 1,963 and 1,276, but the wallet ran dry for small budgets |
| **The square root, from `8 / N` (at most a quarter) to 40%** | The same crowds: 78 and 35 |

## A test at its limit

With commits slower than the deadline, every committed grant was late, and another offer then used it. `SliceSimulationTest` allows 0.01% of
such bids, and 14 seeds had 0.002 to 0.009%. The leader now gives no grant that needs a commit while even its fastest commits exceed
the deadline. Ten seeds had none.
