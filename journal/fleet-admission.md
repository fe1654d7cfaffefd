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

### Answers

1. **Pacing's misses fell from 23% to 0.16%,** but P5, Delivery and Exhaustion still failed. The daily limits and the release held.
2. **No. Reports were refused for 21 s after the power loss, and no request got a bid in the remaining 37 s of the run.**
3. **28% of answers were good, against the relay's 54%.** The earlier fleet had 36% against 59%, so no gain is shown. `timeout` and `overload` together fell from 23 to 18%.

Commit 8daed6d6, with the earlier fleet's machines and method, except that there were 40 callers. Steal time was again high: 16 to 20% on gateways, 17 to 21% on callers, 9 to 12% on bidders and up to 20% on replicas.
Every run of Saltmarsh is verified. The catalog grew to 288,000 campaigns. The fleet took 21 minutes and 173 core-hours.

| run | seconds | good: all; qualified | got a bid | `timeout`; `overload` | median caller's p50; p99, ms | missed impressions; worst campaign |
|---|---|---|---|---|---|---|
| Echo | 10 | 88.6%; 95.4% | | | 3.6; 15.1 | |
| **Built-in auction** | 35 | **28.2%; 29.8%** | 80% | 17.6%; 0.8% | 11.7; 42.0 | 0.016%; 31% |
| Relay, in alternation | 35 | 53.8%; 56.5% | | | 9.0; 39.7 | |
| Crowds, floors, 100 bidders added and drained | 60 | 24.2%; 25.5%† | 76% | 21.7%; 1.2% | 12.3; 32.7 | 0.90%; 85% |
| 40,000 paced campaigns | 80 | 24.7%; 25.7%† | 78% | 18.9%; 1.3% | 11.9; 26.9 | 0.16%; 100% |
| A cascade, from second 5 | 20 | 8.9%; 14.4%† | 57% | 36.7%; 5.5% | 13.3; 26.6 | **57%**; 100% |
| **Pricer of 300 µs** | 15 | **0.6%; 0.6%** | 6% | 65%; 29% | 13.2; 22.1 | 0.011%; 12% |
| Relay with that work, in alternation | 15 | 7.2%; 7.4% | | | 17.4; 42.0 | |

† The callers' own figure, which counts a missed winner as good.

- **The median is now 2.7 ms above the relay's, where it was 1.1.** Refusals used to pull it down. They may also have relieved stalled gateways; the old rule did not run on this fleet.
- The steady run's timeouts waited for a witness (32%), their write (30%), the sync (18%), an auction (13%) or their read (7%).
- With pacing, 1,125 daily budgets were reached and none exceeded. 950 campaigns broke P5. Delivery had 68 violations: schedules lagged by up to 12 times their tolerance, a flight ended with 18% unspent,
  and at least one campaign did not bid within 5 s of midnight. One large campaign was refused 7 times in 2.8 s. In the run with crowds, one with 1.7 prices left was refused for 4 s.
- The cascade's three changes ([cascades.md](cascades.md)) raised the share of bids from 35 to 57% between the two fleets, and left the misses as they were.

| fault | bids: before; first second; next four | presumed, USD | reports refused for | money |
|---|---|---|---|---|
| 100 bidders killed | 74%; 45%; 56% | 0 | 0.13 s | Seen stranded for 7.5 s‡ |
| 100 bidders paused for 20 s | 63%; 37%; 45% | 0 | 0.12 s | Seen stranded for 9.3 s‡ |
| A gateway and a bidder machine | 70%; 80%; 76% | 0 | 0.13 s | Settled in 0.9 s |
| The leader killed | 84%; 74%; 67% | 0 | 0.60 s | Seen stranded for 2.1 s |
| A zone cut off for 16 s | 73%; 28%; 20%, and 26 to 51% until it returned | 2.15 | 0.24 s | Settled in 1.7 s; seen stranded for 4.6 s |
| Power lost on all 135 machines, which restarted 3 s later | 77%; **none for 37 s**, when the load ended | 5.55 | **21 s** | Settled in 21 s; none in doubt |

‡ The verifier's P3 allows 40 s, and passed. The manual promises 3 s. Late grants also strand money on these machines without a fault, and the two causes were not separated.

P1, answers and accounting passed in all seven runs, and 60,946,583 receipts reconciled to the micro. No stale report was given as current.

**After the power loss,** counted from the launch: the replicas listened at 3 s and had elected a leader by 3 s. Its replay ended at 9.5 s, although the [benchmark](wallet-restart.md) takes under 4.
The replayed entries included 11 openings of leases, from the zone's return 16 s before the loss, and each of those visits every campaign. Closing the 32 old leases took until 17.7 s on the leader, at about 0.15 s each.
The last bidder listened at 11 s, so P4's limit of 5 s from then was missed by 2 s. Gateways answered `unavailable` until the end. **Their logs were destroyed before this was noticed.**

One such cell was then restarted twice on one machine, with 288,000 campaigns, 12 bidders with the pricer and 14 shared CPUs. Its gateway was ready after 14.7 and 14.3 s, and all bidders after 29 s.
So a cell is not stuck, but it bids only once it has fetched and indexed the whole catalog, while its thread also sends that to its bidders. On the fleet, 32 gateways fetched it at once through
tunnels, on slower cores. That this explains the 37 s is a guess. The next steps are to trace that, to serve the embedded bidder's catalog first, and to open and close leases without visiting every campaign.
