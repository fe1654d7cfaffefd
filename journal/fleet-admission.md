# Admission, pacing and cascades on real machines, after their fixes

## Questions, written before the run

The [full fleet](full-fleet.md) refused 14% of its requests with idle CPUs, missed 23% of the impressions with paced campaigns, and 57% in a cascade.
Each has a fix since. Loopback has neither a hop of a millisecond nor the hosts' stalls, and one machine showed none of the three at that rate, so it cannot confirm them.

1. Does the new admission rule give more good answers than the old one on the same machines? How far is it from the relay?
2. Do paced campaigns get their refills, and does P5 hold in a cascade, with real stalls?

Each gateway needs its share of the required rate, 7,800 requests/s, and callers need a choice of gateways. So the smallest fleet has 8 gateways, with the
three bidders that each needs as witnesses. Two builds run side by side on other ports, and the load alternates between them every 5 s.
Callers are qualified as [before](full-fleet.md). The scripts were rehearsed in one network namespace.

## Answers

1. **The refusals are gone, but good answers rose by only 1.4 points.** The requests that the old rule refused now mostly get a bid, and late.
   Saltmarsh's median is 1.6 ms above the relay's, and the limit lies just above the median, so it is **21 points behind the relay**.
2. **Pacing passed every check.** The cascade still breaks P5, with 21% of its impressions missed.

## Method

Commits bddfb3e0 (old) and 780b9d9f (new), default settings, three zones, 62,500 mixed requests/s and `--routing latency`. Shared virtual machines behind user-space tunnels: 3 replicas,
8 gateways and 12 callers with 4 cores, and 12 machines with 2 cores and 2 bidders. Gateways had 2 to 8% steal time. Each row is one run, in this order, and each imported its own campaigns.
The fleet took 14 minutes and 28 core-hours.

| run | seconds | good: all; qualified | got a bid | `timeout`; `overload` | median caller's p50; p99, ms | missed impressions; worst campaign |
|---|---|---|---|---|---|---|
| Echo | 10 | 95.9%; 99.3% | | | 2.7; 7.0 | |
| Old, unverified | 35 | 65.0%; 70.7% | 87.7% | 4.2%; **6.9%** | 8.1; 16.6 | |
| New, in alternation | 35 | 66.4%; 72.7% | 92.3% | 5.9%; **0.5%** | 8.4; 17.4 | 0.0002%; **1.15%** |
| New, with idle machines in the gaps† | 25 | 88.7%; 89.8% | 97.9% | 0.8%; 0.02% | 7.1; 13.1 | 0.0003%; 0.86% |
| 40,000 paced campaigns | 80 | 79.6%; 78.6% | 96.0% | 2.5%; 0.08% | 7.6; 15.0 | 0.0007%; 0.34% |
| A cascade, from second 5 | 25 | 29.9%; 31.1%‡ | 75.5% | 22.8%; 1.5% | 11.2; 17.8 | **20.9%; 96%** |
| New | 25 | **71.0%; 72.7%** | 95.6% | 3.0%; 0.03% | 8.5; 15.0 | 0 |
| Relay, in alternation | 25 | **92.4%; 93.7%** | | | 6.9; 12.4 | |

† This was meant to alternate with the relay, but seven of eight relays had started before their echo processes, and exited. ‡ The second figure is the callers' own, which counts a missed winner as good.

- The same build had 66 to 89% good answers within ten minutes, so only rows in alternation can be compared. The two builds differ by more than admission, so this is not that rule's gain by itself.
- The new build's timeouts waited for their write (39%), a witness (30%), the sync (17%), their read (11%) or an auction (3%). A sync took 0.9 ms on average.
- With pacing, 896 daily budgets were reached and none exceeded, 814 schedules stayed within 79% of their tolerance, 53 flights ended with at most 0.26% unspent, and 144 campaigns bid within 0.7 s of midnight.
- In the cascade, only 252 of 128,919 misses were `budget` no-bids. The others went to a runner-up. P1, P4, answers and accounting passed in every verified run.

## A shorter collection interval: question, written before the run

After that run, the cell's collection interval fell from 0.5 to 0.2 ms at low load, which shortened the median by 0.2 to 0.3 ms on loopback ([admission-by-busy-share.md](admission-by-busy-share.md)).
It also sends the witnesses up to 2.5 times as many packets, which cost far more behind tunnels. Does it gain or lose on real machines? The same small fleet alternates one build with and one without it.
The rule, fixed in advance: the build with more good answers over all callers stays.

**It lost, and was reverted;** commit 95fb8254 has the code. Commit b5e1393a ran for 50 s with and without it, unverified, on a fresh fleet (5 minutes, 11 core-hours).
The echo run overlapped the generators' start, so no callers were qualified.

| least interval | good | got a bid | `timeout`; `overload` | median caller's p50; p99, ms |
|---|---|---|---|---|
| **0.5 ms** | **75.7%** | 94.5% | 3.8%; 0.35% | 8.0; 15.9 |
| 0.2 to 0.5 ms | 74.1% | 94.4% | 4.0%; 0.22% | 8.2; 16.2 |

## The full fleet again: questions, written before the run

Three things depend on the number of cells, and failed with 32 of them. Eight cells cannot confirm their fixes, and one machine cannot run 32 cells at the required rate:

1. Does the leader keep up with the refills of paced campaigns, on which it was 76% busy?
2. After a power loss everywhere, are reports current within P4's 5 s, instead of 12?
3. What do the required fleet's good answers and P5 come to without the needless refusals, also after a zone's loss, which left 30% of the bids?

It runs once, on the release's code. **The run on 1,000 machines is not made.** Its condition is that the simulator and the wallet's benchmark predict success. The simulator misses P5 at 128 cells
([slices](../docs/slices.md)), and on these machines even the relay stays below the 95% that the run would have to show.
