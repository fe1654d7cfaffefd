Superseded by a [later run](fleet-admission.md#the-full-fleet-again-questions-written-before-the-run).

# The required fleet with workers, an embedded bidder and pacing

## Questions, written before the run

One 32-CPU machine cannot hold 400 bidders beside 32 gateways, and loopback has no hop of a millisecond. The only runs at the required size were of
earlier releases ([time-profile.md](time-profile.md)), and the quarter fleet ran before the fixes of the cascade ([embedded-fleet.md](embedded-fleet.md)).
At 250,000 requests/s, with 40,000 campaigns and 400 bidders:

1. How far is the built-in auction from the relay, and from 99% good answers? Which stage do the timed-out requests wait for?
2. How far is a pricer of 300 µs, with which all 400 bidders bid, from a relay with the same work?
3. Does P5 hold with real stalls and 32 cells, in crowds, while 100 bidders join and leave, and in a cascade? Do paced campaigns keep their schedules and daily limits?
4. Do P1 to P4 hold, and receipts reconcile, through the loss of 100 bidders, a gateway with its witness, the leader, a zone, and all power? What does each cost?

The leader's packets and the spread of money over cells depend on the number of cells, so the smallest fleet that answers these is the required one.
All questions share one fleet, which is returned after the last. The scripts were rehearsed in 12 network namespaces.

The rule for callers, fixed in advance: each sends an equal share, and the 80% with the most answers within 10 ms in a preceding echo run are qualified.
Figures are given for them and for all callers. For questions 1 and 2, Saltmarsh and the relay alternate every 5 s.

## Answers

1. **36% of answers were good, against the relay's 59%**, and release 0.3.0's 20% beside a relay at 57 to 61%. Even an echo had only 87%, so these machines cannot show 99%.
2. **With the pricer, neither fits 10 ms:** 0.9% against 4.7%. That is within 4 points, and says nothing in Saltmarsh's favor.
3. **P5 failed in every verified run,** mildly in steady traffic, and badly in a cascade and with pacing. P1 and the daily limits held. Schedules lagged.
4. **No fault overspent or lost a charge, and 70,476,497 receipts reconciled to the micro.** P4's limit on refused reports was broken after the power loss.

## Method

Commit 3ef5966e, default settings, three zones, `benchmarks/fleet-node`, mixed traffic and `--routing latency`. Shared virtual machines behind user-space tunnels:
3 replicas, 32 gateways and 50 callers with 4 cores, and 100 machines with 2 cores and 4 bidders, which had the example pricer loaded throughout. No machine was selected.
Each row is one run, in this order, and each imported its own campaigns, so the catalog grew to 253,000. The fleet took 22 minutes and 196 core-hours.

**The hosts were contended.** Steal time was 17 to 22% of the gateways' CPUs (the worst 62%), 16 to 20% of the callers', 9 to 13% of the bidders' and 10 to 23% of the replicas'.
That commit lacks three fixes of paced refills ([released-money.md](released-money.md)) and a correction of the grants' timing ([slice-tuning.md](slice-tuning.md)).

| run | seconds | good: all; qualified | got a bid | `timeout`; `overload` | median caller's p50; p99, ms | missed impressions; worst campaign |
|---|---|---|---|---|---|---|
| Echo† | 12 | 87.4%; 95.0% | | | 3.4; 14.6 | |
| **Built-in auction** | 35 | **36.4%; 39.6%** | 75% | 9.8%; 13.7% | 10.0; 24.4 | 0.0085%; 39% |
| Relay, in alternation | 35 | 58.6%; 62.8% | | | 8.9; 27.4 | |
| **Pricer of 300 µs**†‡ | 25 | **0.9%; 1.0%** | 7% | 53%; 40% | 12.5; 24.8 | |
| Relay with that work, in alternation | 25 | 4.7%; 4.9% | | | 20.7; 57.3 | |
| Crowds, floors, 100 bidders added and drained | 60 | 28.1%; 29.5% | 70% | 13.1%; 16.0% | 10.5; 26.6 | 0.23%; 80% |
| 40,000 paced campaigns | 80 | 42.6%; 45.9% | 76% | 8.2%; 11.6% | 9.5; 23.0 | **23%**; 99.8% |
| A cascade, from second 5 | 20 | 5.8%; 6.2% | 35% | 31%; 33% | 13.0; 29.4 | **57%**; 99% |

† One caller did not start. ‡ Its record was therefore incomplete, so the run is not verified. The good shares are the callers' own, which count a missed
winner as good. The verifier's are 35.3% with pacing and 3.3% in the cascade, and otherwise the same.

## Where the time goes

- **The median request is 1.1 ms slower than the relay's, and the limit lies at the median,** so that millisecond is worth many points. A bid crosses threads
  four times, and the relay's once. Each crossing can wait for the host.
- The timed-out requests were waiting for their worker to write the response (34%), a witness (28%), the sync (21%), an auction (13%) or their own read (4%).
  A sync took 1.2 ms on average. **The largest group was ready to send**, and lacked only a worker on a CPU.
- **Gateways refused 14% while their CPUs were 37% idle.** By reading, `WorkerAdmission` lowers its limit to 2 ms once 8% of the admitted requests time out,
  whatever the cause. Refusing frees almost nothing here, since the tunnel costs the same either way. The quarter fleet refused under 1% before that rule, and before
  workers had [rounds](worker-rounds.md) and [CPUs of their own](worker-placement.md). None of the three was switched off on this fleet.
- Under continuous load a gateway's JVM took 0.9 CPU, and the kernel 1.4, much of it for the tunnel. The cell's thread was the JVM's busiest, at about 20% of a CPU.
- The first 5 s of traffic had 13% good answers and the next 10 s had 20%. The runs that followed differed by as much, so this may be the hosts rather than the compiler.
- With the pricer, 78% of the timeouts waited for a bidder. Its machines were 37% idle, and spent more time in the kernel (34%) than in user mode (20%), both systems together.

## Money

- In steady traffic 29 campaigns broke P5. The five worst had 2 to 3.3 USD, and the same campaign was the worst in all three runs of that seed. In the moving crowd,
  campaigns of 2 to 3 USD last 8 to 13 ms, which is shorter than these machines' stalls ([the bounds](../docs/slices.md#bounds)).
- With pacing, no day exceeded its limit (1,412 reached it), no campaign ran ahead, and 491 bid again within 4.3 s of their midnight. But cells were left without refills of
  large campaigns: 90,000 misses a second at first, and 10,000 after 45 s. Schedules lagged by up to 23 times their tolerance. The leader's loop was 76% busy.
- The leader kept its term until it was killed, 14 minutes later.

## Faults

Two runs at the full rate. The shares are of requests that got a bid, and they vary by 10 points without any fault.

| fault | bids: before; first second; next four | presumed, USD | reports refused for | money |
|---|---|---|---|---|
| 100 bidders killed | 69%; 50%; 74% | 0 | 0.13 s | Spent to the end within 0.5 s |
| 100 bidders paused for 20 s | 81%; 61%; 67% | 0 | 0.11 s | Spent to the end within 0.2 s |
| A gateway, and the machine of one of its witnesses | 68%; 64%; 66% | 0 | 0.13 s | Settled in 1.2 s |
| The leader killed | 68%; 59%; 68% | 0 | 0.33 s | Stranded for 1.5 s |
| A zone cut off for 15 to 19 s | 78%; 55% (two seconds); **30%** until it returned | 1.26 | 0.30 s | Stranded for 4 s; none in doubt |
| Power lost on all 135 machines, which restarted at once | 69%; none for 13 s; the load ended | 5.63 | **12 s** | Settled in 16 s; none in doubt |

P1, P3, answers and accounting passed. The verifier expects current reports 5 s after a restart, but the replicas took 10 s to elect a leader with 253,000
campaigns, so it reports **P4 as violated**. No report was wrong. The load ended too soon to show the recovery of goodput from the power loss, because the faults began 30 s late.
Why the two remaining zones served only 30% was not traced; each of their gateways had half as much traffic again.

## What to try next

1. Let admission refuse only when the gateway's own threads are busy, and alternate that, rounds and worker shares on a quarter fleet.
2. At low rates, let one thread do a bid's work from the sync's end to the write.
3. Repeat the paced run and the cascade on a quarter fleet before the next full one.
