# Where the time goes at full size

## Question, written before the run

On one 32-core machine, 85% of 250,000 requests/s are in time, and the tail is run-queue wait. Loopback has no network hop, and 400 bidders
do not fit. The only full fleet had 31% in time, on an earlier build and without stage times. So, for release 0.3.0 at 250,000 requests/s,
40,000 campaigns and 400 bidders: which stage takes a typical and a slow request's time, are the machines busy or waiting, and why are the
slowest gateways slow? What gives way first in a cascade, and at a higher rate? The smallest fleet that answers it is the required one.

## Answer

**The machines mostly wait.** 20% of the requests got a correct answer within 10 ms, where a bare relay on the same machines had 57 to 61%.
Over half of a typical request's time in the gateway is the round trip to its bidder, and a quarter is the sync. The gateways' event loops
ran for 41% of the time, and yet refused 24% of the requests. So change the coordination first: remove the bidder's hop, and admit by measured load.

## Method

Release 0.3.0 with `experiments/time-profile/stage-trace.patch`, default settings, `benchmarks/fleet-node`, mixed traffic and `--routing latency`.
Shared AMD EPYC virtual machines behind user-space tunnels: 3 replicas, 32 gateways and 50 callers with 4 cores, and 100 machines with 2 cores and
4 bidders. No machine was selected, and **the hosts were contended**: gateways had 21% steal time on average. Each figure is from one run, in the order
relay, Saltmarsh (20 s of warm-up, 40 s steady, 15 s of a cascade), relay, Saltmarsh at a higher rate. `sample_machine.py` read the kernel's counters,
and `tabulate.py` computed the tables. Stage times are of every 32nd admitted request, and end at its answer, so the 9 ms cutoff truncates the later stages.

## The table

250,000 requests/s, steady. A triple is for **half / 90% / the last** of the machines of that role.

| | Saltmarsh | limit | how the limit was counted |
|---|---|---|---|
| **The job** | | | |
| Correct within 10 ms | **20%** (50,900/s) | 61%; 57% | The relay, before and after: the same two hops and one sync, and nothing else |
| Other answers | 24% `overload`, 19% `timeout`, 36% late | | |
| The typical request at a caller, ms | 11.0 / 15.1 / 67† | 8.3 / 18.2 / 29; 8.7 / 14.2 / 56 | The relay. An idle round trip takes 2 ms, and both need two |
| The slowest 1% at a caller, ms | 23 / 61 / 311† | 26 / 87 / 206; 25 / 59 / 322 | The relay |
| JVM CPU time per offered request, µs | 156: gateways 75, bidders 74, wallets 7 | 16 to 18 | A bare socket's read and write, parsing and matching, and a sync per 100 requests, on loopback |
| **A request's phases in its gateway, ms** | **each gateway's mean** | **typical request** | **slowest 1%** |
| Waiting in the socket | 0.6 / 0.9 / 1.4 | 0.5 | 1.4 |
| Waiting for its batch | 0.3 / 0.5 / 0.8 | 0.4 | 0.4 |
| The round trip to the bidder | **4.3 / 5.6 / 6.8** | **3.9** | **8.5** |
| The sync of its receipt | 1.8 / 2.1 / 2.2 | 1.8 | 2.8 |
| Still waiting for the witness | 0.3 / 0.7 / 1.4 | 0.5 | 0.2 |
| Writing the response | 0.2 / 0.3 / 0.4 | 0.4 | 0.3 |
| Total; the long tail is 1.0 | 7.7 / 9.2 / 10.2 | 7.4 | 13.5 |
| **The start, s until ready** | **replicas** | **gateways** | **bidder machines** |
| The long tails are 0.5, 5.6 and 4.9 | 9.1 / 11.0 / 11.5 | 6.8 / 8.2 / 13.8 | 12.2 / 16.6 / 21.5 |
| **The machines' CPUs, mean %** | **replicas** | **gateways** | **bidder machines** |
| Computing (user mode) | 11 | 10 | 8 |
| In the kernel, which includes sending | 21 | 31 | 12 |
| Idle with a disk request open | 6 | 5 | 0 |
| Waiting for the host (steal time) | 16 | 21 | 9 |
| Idle, waiting for messages | 46 | 32 | 71 |
| The event loops: running; in a run queue, % of one CPU | 16; 4 | 41; 20 | 15; 4, for four loops |

† Includes the cascade. Refusals count as answers here, which flatters Saltmarsh.

- **Up to the 90th percentile,** a request spends 56% of its time in the gateway waiting for its bidder, 21% for the disk, 7% in its socket, 6% for its
  batch, 6% for the witness and 4% for its write. Another 3 to 4 ms pass between the caller and the gateway.
- **Sending costs more than bidding.** A gateway's machine used 1.64 CPUs, of which the JVM had 0.59. The rest is outside it, mostly the tunnel and
  interrupts. The relay's gateways used 1.4 CPUs.
- **The last gateways were slower machines, not busier ones.** The four slowest had 41 to 56% steal time, and the callers had already moved all but a
  tenth to a fifth of an even share away from them. The fastest had none, and admitted 2.7 times an even share. Mean time and steal time correlate by 0.73.
  There was no fault, and no lease was fenced. The last callers were late by themselves: their own send lag had a p99 of 15 ms at 90%, and 148 ms at the last.
  Why the last machines started late was not traced.
- **The slowest 1% of requests** wait for a bidder: it accounts for 4.6 of their 6.1 ms above the typical request.

## Past the limit

| traffic | correct within 10 ms | `overload`; `timeout` | typical bidder round trip | gateways' loops run |
|---|---|---|---|---|
| 250,000/s, steady | 20% | 24%; 19% | 3.9 ms | 41% |
| 250,000/s, a cascade | **2.6%**, and 21% of requests missed their winner | 29%; 37% | 6.5 ms | 45% |
| 392,000/s, steady‡ | 8% (31,900/s) | 47%; 18% | 4.3 ms | 45% |

‡ Not verified. One caller of 50 did not start, here and in the first relay run.

The verifier passed P1, P4, answers, accounting and exhaustion for all 20 million requests of the main run. **P5 failed** in the cascade: 8.2% of all
impressions were missed, and the worst campaign missed 99%. The steady part had 1.4 misses a second. The leader's loop ran for at most 35% of the time.

## What stands in the way, in order

1. **The bidder's hop.** An embedded bidder removes 3.9 of 7.4 ms, and the witnesses' round trip, which now overlaps the hop and the sync, replaces part of it.
2. **Admission.** Goodput fell by a third when the rate rose by half, while the loops were idle half of the time. By reading, `InFlightLimit` takes
   answers later than 6 ms for saturation above 14,000 requests/s, and here the typical answer takes 7.4 ms because of the network.
3. **The cascade** adds 2.7 ms to the bidder's stage. That stage includes second auctions; the split was not measured.
4. **The hosts.** With this steal time no design reaches 99%: the relay does not. A fleet figure needs the relay beside it, in the same minutes.
