# Figures of release 0.2.0

Superseded by [the manual's figures](../docs/performance.md). These sections were not measured again for the gateway with workers.

## One whole machine

`bin/benchmark --gateways 9 --bidders 27 --pin-cpus 11 --traffic deals --restricted-share 0 --rate 250000`, one run of 30 s after 35 s of
warm-up, had **85.4% good answers, which misses the target of 99.9%**. 86.5% got a bid and 9.6% an `overload` answer, p99 was 11.1 ms, and a
request took 69 µs. Answers, accounting, P1 and P4 passed. **P5 failed**: the worst campaign missed 13% of its impressions, and all together 0.002%.

## What a caller can change

Two gateways on 4 CPUs at 50,000 requests/s, three runs each beside other work:

| case | gateway's event loop, µs per request | p99, ms |
|---|---|---|
| HTTP/1.1 on few connections, `--pin-cpus` | 25 to 27 | 11 to 14 |
| HTTP/2 | 19 to 21 | 10 to 12 |
| 8,000 connections in turn; most of the tail is the client's own | 25 to 27 | 30 to 36 |
| Without `--pin-cpus` | 21 to 25 | 12 to 32 |

Over HTTP/1.1, half of the event loop's time is the kernel's exchange with the caller.

## Overload

A gateway takes 500 requests at a time for each 10 ms of its deadline. Above 14,000 requests/s, that falls to 142 while its
answers are late, and to 47 while they time out. It also refuses a request that has waited too long in its socket. Refusals are
`overload` answers that wait behind bids, so after 100 ms of overload they can be much later than the deadline. A port closes new
connections once it holds all but 512 of the process's file descriptors.

At 242,000 requests/s, 1.7 times its peak rate, the comparison's cluster kept 69, 64 and 80% of its peak goodput, which **misses** the
target of over 80%. A p99 under 50 ms at 1.2 times the peak rate is **missed** too: it is 58, 43 and 89 ms at the peak rate itself.

## Disturbances

`benchmarks/disturbances 30000 --gateways 2 --bidders 4` on 14 CPUs, one run beside other work:

| interval | good answers | worst second's p99, ms |
|---|---|---|
| Undisturbed, with snapshots | 99.9% | 9.9 |
| A bidder paused; killed; starting | 98.8%; 99.3%; 98.5% | 10; 10; 12 |
| Importing 40,000 campaigns | **77%** | **163** |
| The wallet leader killed | **89%** | **28** |
| Opening 20,000 connections at once; then idle | **77%**; 99.7% | **48**; 9.6 |

On an otherwise idle machine, the import's worst second had a p99 of **10.6 to 10.7 ms**.

## Starts

`benchmarks/start --rate 2500 --rounds 1 --interval-seconds 12 --start bidder --start gateway --start all`, three runs with
1 to 4% steal time. Five nodes and the generator share 4 CPUs, so CPU time limits each start. These runs had a minimum warm-up of
500 requests instead of 2,500, so starts on such CPUs now take longer.

| restarted | ready, s | target, s | CPU time, s | good answers in the first second |
|---|---|---|---|---|
| A bidder | **4.5; 4.5; 5.4** | 3 | 7.6 to 8.7 | 99.4; **98.0; 89.6%** |
| A gateway | 5.5; **7.6; 8.6** | 7 | 10.3 to 12.3 | **95.3; 92.3%**; no usable figure |
| Every node, after SIGKILL | **14.3; 15.5; 15.8** | 10 | 51 to 56 | Not measured |

## A lightly loaded cell

CPU µs per request of `cluster up --gateways 1 --bidders 12` under `load --rate 7500 --restricted-share 0`, in seconds 20 to 40 of
three alternating runs on 4 CPUs. The target of half of release 0.1.0's time is **missed**; the [journal](fixed-cost.md) has the profile.

| version | gateway | bidders | wallets | total | steal time, % |
|---|---|---|---|---|---|
| Release 0.1.0 | 88; 90; 88 | 101; 102; 107 | 59; 62; 57 | 248; 254; 252 | 9; 8; 6 |
| This version | 83; 83; 75 | 86; 93; 83 | 95; 90; 83 | 263; 266; 241 | 4; 10; 3 |

## A fleet

Shared virtual machines whose traffic passes through user-space tunnels, with [`benchmarks/fleet-node`](../benchmarks/README.md#a-fleet),
deal traffic and `load --routing latency`. The systems take turns on the same machines, and each run counts 20 s. A cell of the
table has the share of correct answers within 10 ms in each round. The relay is the network's floor.

| fleet | relay | defaults | `--witnesses 0` | release 0.1.0 |
|---|---|---|---|---|
| 8 gateways, 100 bidders, 62,500 requests/s | 96; 71; 78% | 64; 29; 26% | 66; 57; 41% | |
| The same, with gateways taken in turn | 46% | 23% | | |
| 32 gateways, 400 bidders, 250,000 requests/s, with an earlier build | 76; 73% | 31; 31% | 26; 37% | 39; 22% |

- **The target of 95% is missed.** With defaults, the smaller fleet's median gateway had 10 to 23% steal time, and its worst machines over 50%.
- The median answer takes about 1 ms longer than the relay's at 5% steal time, 2 ms at 10%, and 4 to 5 ms in the first row. The
  [journal](fleet-latency.md) has each stage, from four gateways on quieter machines.
- On those, witnesses cost 5 to 6 points, and `deploy/haproxy.cfg` gained two thirds as much as `--routing latency`.
- No campaign overspent, and accounting was exact. On the smaller fleet the worst campaign missed 0, 0.3 and 1.5% of its impressions,
  so **P5 failed** in one run of three. It failed on the larger fleet too.
- At 250,000 requests/s, P1, P3 and P4 held through 100 killed and 100 paused bidders, a gateway destroyed with a bidder machine,
  a partition, and power loss everywhere. The [journal](fleet.md) has each fault, and the [wallet's limits](wallet-scale.md).
