# The required fleet with batches and witnesses

The target is 95% of 250,000 requests/s within 10 ms, or four points less than a bare relay. **It is missed.** Earlier
fleets are in [full-scale.md](full-scale.md).

All runs: shared virtual machines behind user-space tunnels, 32 gateways with 4 cores, 100 two-core machines with 4 bidders
each, 5 wallet replicas, 50 generators with 4 cores, deal traffic, and `--routing latency`. No machine was selected.

## The floor

The study's C cell reached 82 to 88% with gateways in turn, and 95 to 98% with the fastest of four. `benchmarks/relay` now
works as it does: one batch per 0.5 ms to the fastest of four machines, and a sync on a second thread. The generator's
routing also picks the fastest of four, where it had taken the faster of two.

Two-core generators at 5,000 requests/s collapsed in a rehearsal: one fell behind by 500 ms, and took a run from about 96% to
84%. They have four cores since.

## Comparisons

Each run is a new cluster, and counts 20 s after a warm-up of 10 or 15 s (the first relay run 15 s). The figures are the correct
answers within 10 ms, and p50.

| machines | code | relay | no witnesses | `W = 2` | `W = 3` | release 0.1.0 |
|---|---|---|---|---|---|---|
| First fleet | Every witness gets every batch | 91%, 6.1 ms | 76%, 7.9 | 38%, 10.9 | 26%, 11.6 | 57%, 9.3 |
| Second fleet, round 1 | Only `A` witnesses get a batch | 76% (47 of 50 generators) | 26%, 11.5 | 31%, 11.0 | | 39%, 11.0 |
| Second fleet, round 2 | The same | 73%, 8.0 | 37%, 10.7 | 31%, 11.1 | | 22%, 13.1 |
| A quarter of the fleet, round 1 | Also the oldest bidders as witnesses | 89%, 5.9 | 85%, 7.2 | 69%, 8.5 | 58%, 9.4 | 79%, 7.7 |
| A quarter, round 2 | The same | 94%, 5.9 | 71%, 8.4 | 66%, 8.9 | 58%, 9.3 | 50%, 10.0 |
| A quarter, round 3 | The same | 44% (12 of 13 generators) | 40%, 10.1 | 40%, 10.0 | 4%, 13.9 | 19%, 13.4 |

The second fleet's hosts were contended: a quarter of the gateways had over 10% steal time, and their mean sync took 1.4 to
2.1 ms, against 0.7 to 0.9 on the quietest. Its runs rank nothing, so the third round was dropped for the smaller fleet.
That one had 8 gateways, 100 bidders, 3 replicas and 62,500 requests/s. Its gateways' steal time was 3 to 4% until the last run of
round 2, and 8 to 14% from then on. In the first two rounds `W = 2` cost 17 and 5 points, against a target of 3, and `W = 3` cost
27 and 13. The default stays at the minimum, `W = 2`.

One of those runs violated P4 with `--clock-skew-ms 30`. The leader's clock was then measured to be 54 ms ahead of one
generator's, and the run passes with 70.

### With shorter waits

A new quarter fleet, after the changes of [fleet-latency.md](fleet-latency.md). The third figure is the median gateway's steal time.

| round | relay | no witnesses | `W = 2` |
|---|---|---|---|
| 1 | 96%, 4.3 ms, 1% | 66%, 8.4, 8% | 64%, 8.0, 10% |
| 2 | 71%, 7.5, 14% | 57%, 9.1, 10% | 29%, 11.3, 12% |
| 3 | 78%, 6.0, 13% | 41%, 10.4, 18% | 26%, 10.8, 23% |
| Gateways in turn | 46%, 10.0, 14% | | 23%, 14.7, 14% |

These are worse than the earlier quarter's, on more contended machines. The earlier build did not run on them, so they do not
exclude a regression. Saltmarsh's own CPU use may raise the steal time: it was mostly higher than in the relay's runs.
A previous fleet had 51 and 10% with `W = 2` at 11 and 27% steal time. It was replaced when its relay runs had failed to start.

In rounds 2 and 3, 6 and 9% of the requests got `overload`. Callers move their traffic to the few fast gateways, which then pass
14,000 requests/s, where timeouts lower the in-flight limit. Without the limit those requests were late instead.

## Where the time goes

- **Packets.** A gateway handles 2.7 packets per request without witnesses, 2.9 with them, and 3.1 in release 0.1.0; the relay
  2.6 to 2.7. Two of them are the caller's request and response. The tunnel takes 1.4 cores, twice as much as the gateway.
- **Witnesses.** A bidder machine handled 920 packets/s without witnesses, 4,000 with the first form, and 2,000 once only `A`
  witnesses got each batch. [witnesses.md](witnesses.md) has that change.
- **Timeouts** without witnesses wait for the bidder (47%), the sync (38%) and the response (13%).
- **Wrong guess: the batch interval.** On four gateways, one build changed its interval and `LoopPacer` every second for 60 s.

  | interval, ms | 1 | 1 | 0.5 | 0.5 | 0.25 | 0 |
  |---|---|---|---|---|---|---|
  | pacer | on | off | on | off | off | off |
  | in time | 72.9% | 74.1% | 72.4% | 72.1% | 69.6% | 68.8% |

  What a shorter wait saves, more packets cost. On the second fleet, 0.5, 1, 1.5 and 2 ms gave 61, 52, 58 and 42% in ten seconds
  each, which is noise except perhaps for the last. [Finer measurements](fleet-latency.md) later found 1 to 4 points in them.

## Demand

One run of 100 s on the first fleet. Zipf demand and flash crowds on 5 and 500 USD missed few impressions overall. The cascade
missed about 105,000 a second, almost all to a runner-up, and doubled the timeouts. P1, P4, answers and accounting passed.
In the Zipf runs at full size the worst campaign missed 4 to 49%, against 33 to 66% for release 0.1.0, so **P5 fails**.

## Faults

One run of 250 s and 62.5 million requests on the first fleet, which answered only 30 to 50% in time between faults. P1, P3, P4,
answers and accounting passed, and 41,357,177 receipts reconciled. No gateway was cut off from the wallet alone, so P2 was
not exercised. There was no slow disk.

| event | presumed, USD | in doubt, USD | reports refused | bids |
|---|---|---|---|---|
| 400 to 500 to 300 to 400 bidders | 0 | 0 | no | **From 75% to about 35% for 5 to 7 s** at each start |
| 100 bidders killed; 100 paused for 20 s | 0 | 0 | 0.1 s | Within the noise |
| A gateway and one of its bidder machines destroyed; 28 s later, power loss on the leader | 0.35 | 0 | 0.3 s | Within the noise |
| 14 of 137 machines cut off for 12 s | 0.30 | 2.35 | 8.6 s | Within the noise |
| Power loss everywhere | 11.31 | 0 | 11.2 s | The first 13 s after the restart, and 22% after 20 s |

A starting JVM took the CPUs of the four serving bidders on its machine. Bidders now start at a low priority.

### Stranded money was the verifier's inference

`verify` reported money stranded for 34 s after the third event, and 28 s after the fourth. It counted from the fault to the end
of any later stall. That run's records are gone, but a quarter fleet reproduced the effect. A gateway was cut off, and no campaign
stalled until the wallet was slowed by 8 ms, 58 s later. Two stalls of 2 and 4 s were then reported as 66 s. The figure now
counts from a stall's own start, omits money that the wallet had, and is 2.2 s for that record. The P3 check is unchanged.

On the last quarter fleet a gateway and one of its bidder machines were destroyed, a replica lost power 28 s later, and then a gateway's
disk had 100 operations/s for 12 s. No money was stranded or in doubt, 263 campaigns ended within one price of their budget,
0.37 USD was presumed, and every exercised check passed. The replica had just ceased to be the leader, so a leader's loss was not repeated.

## Not built

The wallet does not place bidders by measured round trips, which [gains nothing](fleet-latency.md#placement-by-round-trips-no-gain). A gateway avoids its slow bidders, and the leadership
[moves off a slow replica](leader-reachability.md#a-slow-leader).
