# Embedded or standalone auctions on real machines

## Question, written before the run

On one machine the embedded bidder saves CPU time, but loopback has no hop of a millisecond and no steal time. On real machines it trades the
round trip to a bidder for the second-fastest of three witnesses, and waiting for two witnesses once cost a fleet 12 points ([witnesses.md](witnesses.md)).
At equal safety (each bid on three hosts), which path answers more requests within 10 ms, in steady traffic and in a cascade? Do self-clocked
batches and measured admission hold on such a network? The smallest fleet that gives callers a choice of gateways is a quarter of the required one.

The rule, fixed in advance: the path with the higher share of good answers over all callers is the default. The paths alternate every 4 s in one
run, and the first second after each switch is left out. Callers whose send lag has a p99 under 3 ms in the preceding relay run count as qualified.

A second question, written after the first run: a request passes between threads four times, and each wake-up can wait for the host. At 7,800 requests/s,
is a gateway with four CPUs better off without workers? Half of the gateways run without them under fixed routing, and then the other half.

## Answer

**The embedded bidder stays the default:** 49% of answers were good against 38%, and gateways timed out half as often. It was ahead in all nine steady
pairs of intervals. **Workers stay too.** Neither path came near the relay, and P5 failed in the cascade.

## Method

Commit 6dd95344 with `experiments/alternate-paths.patch`, default settings, `benchmarks/fleet-node`, 62,500 mixed requests/s and `--routing latency`.
Shared virtual machines behind user-space tunnels: 3 replicas, 8 gateways and 13 callers with 4 cores, and 25 machines with 2 cores and 4 bidders.
**The hosts were contended:** gateways lost 3 to 34% of their time to steal. One run of 16 s of warm-up, 72 s steady and 32 s of a cascade.

| traffic | path | seconds | good, all callers | `timeout` | `overload` | missed winners | p50, ms |
|---|---|---|---|---|---|---|---|
| Steady | **Embedded** | 27 | **49.2%** | 9.1% | 0.7% | 0.0% | 9.2 |
| | Standalone | 27 | 38.3% | 17.6% | 0.5% | 0.0% | 11.2 |
| Cascade | **Embedded** | 12 | **24.8%** | 21.9% | 1.0% | 15% | 12.0 |
| | Standalone | 12 | 11.7% | 25.8% | 0.2% | 41% | 11.8 |

- The relay, a minute earlier, had 78% within 10 ms. The six qualified callers had 93% there, and 47% good answers in the whole run of Saltmarsh,
  cascade included. One of them had a send lag of 18 ms by then, so **qualifying a caller once is not enough**. The record was not split by caller and path.
- P1, P4, answers, accounting and exhaustion passed for 7.5 million requests. The leader kept its term. Gateways refused under 1%, against 24% before
  measured admission ([time-profile.md](time-profile.md), on another fleet).
- **P5 failed:** the cascade missed 11% of the run's impressions, 282,000 of them as `budget` no-bids. The switches may have made it worse, because
  the path that goes idle keeps its slices and its refusals are out of date. A cascade on one path alone was not run.
- Over both paths, the timed-out requests were waiting for the sync (32%), a witness (22%), a bidder (20%), the write of the response (19%) or a grant (7%).
  A sync took 0.7 to 1.8 ms on average, so those requests had lost most of their time earlier.
- A gateway's machine used 1.3 to 2.3 CPUs, of which the JVM had 0.6 to 1.1. The embedded path took 5 to 20% more of the gateway's JVM on most machines.

## Workers on four CPUs

Embedded path, fixed routing, 7,800 requests/s for each gateway, 30 s of each variant, unverified. The cells are the share of `timeout` and `overload` answers,
and the steal time in percent of one CPU.

| gateway | two workers | the cell's thread alone |
|---|---|---|
| 1 | 1.8%; 27 | 6.1%; 48 |
| 2 | 0.2%; 6 | 59.7%; 103 |
| 3 | 3.9%; 14 | 68.9%; 28 |
| 4 | 10.2%; 29 | 84.6%; 137 |
| 5 | 16.3%; 74 | 14.0%; 49 |
| 6 | 4.5%; 33 | 1.0%; 21 |
| 7 | 9.5%; 58 | 1.2%; 6 |
| 8 | 6.2%; 15 | 15.7%; 9 |
| Mean | **6.6%** | 31.4% |

**The guess was wrong.** Steal time explains most of each row, and at a like steal time the single thread was no better. On three slow machines it
collapsed, which workers never did. A gateway that loses a CPU for milliseconds at a time misses the deadline under either design.
