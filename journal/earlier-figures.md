# Figures of release 0.1.0

The performance page of that release, with its runs of earlier commits.

**Goodput** is the correct answers per second that reach the caller within 10 ms. Load is open loop, and latency counts
from the time at which a request was due. Runs use the defaults (fdatasync, backup and mutual TLS on), 40,000 campaigns
and Zipf traffic in which 99% of requests can get a bid. See [Load testing](../docs/load-testing.md).

## One machine

The machine is a 32-vCPU AMD EPYC virtual machine with one virtual disk, on a host with other tenants. It runs every node
and the generator. Figures marked *shared* come from one run beside other work, at a load average of 10 to 45.

### Throughput

The target of 250,000 requests/s with 99.9% in time is **not met** on this machine.

`bin/benchmark --pin-cpus 10 --rate 250000 --gateways 10 --bidders 10 --threads 10 --warmup-seconds 25`, one run each.
Steal time is the CPU time that the hypervisor withheld, and **it decides the result**.

| commit | traffic | seconds | steal time, cores | goodput | bids | p50, ms | p99, ms | CPU µs per request | misses, worst campaign |
|---|---|---|---|---|---|---|---|---|---|
| `a51fe5b` | `--traffic deals` | 300 | 0 to 3 | 157,754 | 73% | 6.8 | 72 | 66 | 21% |
| `a51fe5b` | `--phase single-winner` | 20 | 1 to 3 | 124,072 | 66% | 8.8 | 73 | 64 | 0.01% |
| `91266b4` | `--traffic deals` | 20 | 0.2 | 224,872 | 98% | 4.4 | 86 | 67 | 21% |

In the first run gateways take 42 µs, bidders 19 and wallets 5, and the generator another 36. No campaign overspent, and
accounting is exact in every run. Misses include the warm-up. They are under 0.01% overall, but **the deal runs violate P5**
for the worst campaign. The `Baseline:` commit, which has no pinning, gave a goodput of
[109,000 to 129,000](speed.md#whole-machine) of 150,000 open requests/s on another day.

The gateways of `a51fe5b` had [more inlining](speed.md#jvm-options-side-by-side) than the default, which saves 2 µs.

### Against a central counter

`benchmarks/compare --system-cpus 0-7 --load-cpus 8-29 --seed 80`, with commit `a51fe5b`: three alternating rounds of 2 s
windows, with pinned threads. The peer is HAProxy, Netty bidders and Valkey with `appendfsync always`, and has no TLS,
receipts or failover. One stall fails a window, and sends the search down; 0 means that no rate passed.

| traffic | system | requests/s with 99.9% in time | with 99% | CPU µs per request at peak goodput |
|---|---|---|---|---|
| deals | Saltmarsh | 22,600; 56,900; 65,300† | 54,400; 65,300; 65,300† | 71; 89; 79† |
| deals | peer | 47,600; 56,900; 0† | 54,400; 65,300; 0† | 96; 83; 102† |
| deals | peer with a replica and `WAITAOF` | 7,900; 11,400; 7,900† | 7,900; 13,700; 7,900† | 127; 211; 259† |
| deals | bare HTTP server on two threads | 86,600; 99,300; 86,700 | the same | 17; 14; 16 |
| open | Saltmarsh | 54,400†; 49,200; 0† | 70,900†; 59,100; 0† | 70†; 85; 99† |
| open | peer | 0†; 18,800†; 0† | 18,800†; 22,600†; 7,600† | 126†; 139†; 156† |
| open | peer with a replica | 2,400†; 0†; 0† | 3,400†; 4,100†; 0† | 276†; 446†; 466† |

A † marks a search during which the host was busy, as the generator's own delays showed. It says little about the system.
Only the first two rounds of deal traffic compare:

| ratio | rounds 1 and 2 | target |
|---|---|---|
| Goodput to the peer's, with 99.9% in time | 0.47; 1.00 | 2, **missed** |
| Goodput to the replicated peer's | 2.9; 5.0 | 4, **missed** in one round |
| CPU time to the bare server's | 4.2; 6.2 | at most 3, **missed** |

**Batching and local wallets.** Batching lowers the cost of a request from 273 µs at 16,000 requests/s to 71 µs at
92,500, where the peer takes 76. Local wallets remove the counter, a tenth of the peer's CPU time, and the wait
for its replica, which accounts for any lead over the replicated peer.

### Disturbances

`benchmarks/disturbances 28000 --gateways 2 --bidders 4` on 16 CPUs, one run, *shared*, which passed every check of `verify`.
Two runs on the machine's other 16 CPUs had only 92 and 94% good answers before any disturbance.

| interval | good answers | worst second's p99, ms | other results |
|---|---|---|---|
| 30 s with snapshots | 99.98% | 5.7 | A bidder is 247 MB resident. |
| reading all spend | 100% | 4.0 | It takes 39 to 57 ms. |
| a bidder paused for 2 s | 100% | 4.6 | |
| a bidder killed | 100% | 4.4 | On separate machines, 3 of 15 kills cost over 20 ms of its traffic. |
| a bidder starting | 100% | 5.5 | It is ready in **5.1 s**. |
| importing 40,000 campaigns | 99.96% | 8.0 | It takes 0.8 s. A new cluster took 2.3 s for CSV. |
| the wallet leader killed | 99.67% | **11.4** | |
| opening 20,000 connections at once | 100% | 5.5 | The gateway's limit of 20,000 descriptors admits about 19,000. |
| those connections idle | 95.3% | **95** | The cause is unknown. Six other runs had 6 to 30 ms. |
| 112,000 requests/s offered | 76% of the first generator's | | The second generator's goodput is 30,000. |
| from 1 s after that overload | 99.94% | 7.6 | |

A gateway takes 500 requests at a time for each 10 ms of its deadline, and as few as 142 while its answers are late above
14,000 requests/s. It answers the rest with `overload`. Those answers wait behind bids. After 100 ms of overload they can be
much later than the deadline. A port closes new connections once it holds all but 512 of the process's file descriptors.

### Catalog size and low rates

`bin/benchmark --gateways 1` with these options, *shared*. Memory was measured with soft heap limits of at most 512 MB.

| options | CPU µs per request: gateway, bidder | resident MB above the first row: bidder, gateway, wallet |
|---|---|---|
| `--bidders 2 --rate 10000` | 75, 41 | |
| `--bidders 2 --rate 10000 --campaigns 400000` | 85, 48 | about 230, 290, 1,150 |
| `--bidders 12 --rate 7500` (625/s per bidder) | 120, 91 | |

The three wallets used 0.4 to 0.8 cores together. At these rates few requests share a write, a wake-up or a sync.

### The wallet's ceiling

`benchmarks/wallet-ceiling --threads 4 --step-seconds 5`, with three replicas and 32 synthetic cells on 14 CPUs, *shared*.
Zipf demand is `--on-demand-share 0.01`, and the cascade is `--cascade --on-demand-share 0.94`.

| load | bids/s | grants answered | grant p50, ms | report p99, ms |
|---|---|---|---|---|
| Zipf | 250,000 | 100% | 0.4 | 11 |
| Zipf | 750,000 | 99.9% | 0.9 | 19 |
| Zipf | 1,500,000 | 53% | 4.2 | 62 |
| Zipf | 3,000,000 | 0.5% | 50 | 102 |
| Cascade | 250,000 | 99.1% | 0.8 | 103 |
| Cascade | 750,000 | 95% | 3.4 | 106 |

A saturated wallet refuses grants and keeps serving reports. A cascade of 1,000,000 bids/s saturates the generator first.

### Roofline

| work per request | CPU µs at saturation |
|---|---|
| HTTP exchange over loopback in C, 97% of it in the kernel | 9.5 |
| Parsing, with the fastest JSON library tried | 2.4 |
| Frames and receipt log, assumed | 2 |
| **Lower bound**, without matching | **14** |
| Saltmarsh at its highest goodput on 8 CPUs, all roles | 70 |

Half of a gateway's event loop is kernel time, mostly the write of each response, which on loopback includes its
delivery. A bidder spends a third of its time parsing, and a quarter matching.

## Full scale on 103 machines

5 wallet replicas (8 cores), 32 gateways, 50 machines with 8 bidders each and 16 generators (4 cores; 8 for the first) ran
on shared virtual machines, with the [commands of the deployment page](../docs/deployment.md#sizing). Their traffic passes through
user-space tunnels, so **the network alone passes 10 ms for a third of all requests**. `benchmarks/relay` measures that
floor: the same two hops and `fdatasync`, and nothing else, on the same machines within a minute of the run.

- These runs predate the present placement, routing and restart, which were measured only on
  [a tenth of the fleet](#restarts-on-a-tenth-of-the-fleet).
- Each figure is one run at 250,000 requests/s with 40,000 campaigns, judged by `saltmarsh verify --clock-skew-ms 100`.
- The gateways were the 32 of 82 machines with the least steal time, chosen before the first run and again after it.
- The run with power loss kept its data on a loop device, which syncs more slowly. The others, and the relay, used the
  machine's own disk.

**In every run, no campaign overspent, no report decreased, and every answer was valid.** Reported spend equalled the bids
received, to the micro, except for presumed spend after the loss of a gateway.

### Latency

| run | p50, ms | p99, ms | within 10 ms at the caller | within 10 ms of arrival | `timeout` | bids |
|---|---|---|---|---|---|---|
| Even traffic: 5 minutes, three flash crowds and a cascade | 10.1 (1.22x) | 29.2 (1.07x) | 49.5% | 95.5% | 10.2% | 88.7% |
| Its relay | 8.2 | 27.2 | 65.5% | | | |
| `load --routing latency`: 400, 500, 400, then 300 bidders | 9.3 (1.05x) | 28.2 (1.06x) | 58.5% | 98.9% | 2.9% | 96.1% |
| Its relay | 8.8 | 26.5 | 62.8% | | | |
| The same scaling with `--deadline-ms 40` | 9.0 | 30.2 | 61.7% | 97.2% | 0.08% | 98.9% |

The targets of 99.9% within 10 ms of arrival and under 1% timeouts are **not met** by this fleet. Timeouts follow the
gateway's steal time: mostly under 1% on a machine that loses under 1% of its CPU time, and 11 to 37% on one that loses 10%.
100 new bidders were serving 7 to 15 s after their start.

### Misses

| misses with 5% of the budget left | `--deadline-ms 10` | 40 | 100 |
|---|---|---|---|
| Zipf demand with scaling: overall | 0.015% | 0.0001% | |
| Its worst campaign | **47%** | 0.78% | |
| Flash crowds of 5, 500 and 1,000,000 USD: misses in their first second | 484; 2,070; 625 | 1; 1; 1 | 0 |
| Cascade: misses per bid | **28%** | **18%** | **26%** |
| Cascade: requests with a bid | 89% | 97% | 99% |

- **At 10 ms, P5 does not hold on these machines**, because most on-demand grants are late. 159 campaigns missed over 1%.
  The last cents of a budget can be refused for 10 s or more, which `verify` reports as a violation of exhaustion and,
  after a fault, of P3.
- At 40 ms, every check passes under Zipf demand and scaling. No deadline between 10 and 40 ms was tried at this size.
- **No deadline that was tried passes the cascade.** A campaign lasts about 5 ms there, so
  [responses overtake each other](../docs/load-testing.md#checks). With `--clock-skew-ms 250`, the misses at 100 ms fall to 1.3%.

### Fleet size

Even traffic, 40 s each:

| gateways | requests/s | goodput per gateway | bids per gateway | leader's messages/s | leader's event loop |
|---|---|---|---|---|---|
| 8 | 62,500 | 5,616 | 7,452 | 430 | 12% |
| 16 | 125,000 | 5,094 (91%) | 7,436 | 890 | 19% |
| 32 | 250,000 | 3,773 (67%) | 7,323 (98%) | 1,990 | 33% |

Goodput misses its target of 90%. Most of the loss is outside the gateways, which answered 98.5% and 97.6% within 10 ms
in the first and last run: the generators of the last received 14 to 70% in time. In the cascade at 100 ms the leader
handled 17,900 messages/s and 230,000 grants/s, with its event loop at 58%.

### Faults at peak

![Bids, goodput and latency through the faults](../docs/images/full-scale-faults.png)

This run has a 10 ms deadline and `load --routing latency`. No cut-off gateway bid after its lease, no election had another
cause than the loss of the leader, and 92,871,752 receipts reconciled with the ledger.

"Lost bids" counts every failed request from 1 s before a fault until 5 s after its repair, including the 5,000 to 19,000
timeouts a second between faults. "Money stalled" concerns ten campaigns that were timed to run out 1 to 2 s after the
fault, so that a lost slice shows; "no" means that none was refused for as long as 1 s. "Leases settled" is when reports
showed a lost gateway's money back in the wallet.

| fault | lost bids (no answer) | presumed, USD | in doubt, USD | money stalled | leases settled, s | reports refused, s |
|---|---|---|---|---|---|---|
| 100 bidders killed | 245,000 (0) | 0 | 0 | no | | 0.1 |
| 100 bidders paused for 20 s | 184,000 (0) | 0 | 0 | no | | 0.1 |
| 6 bidder machines cut off for 10 s | 131,000 (0) | 0 | 0 | no | | 0.1 |
| Power loss on a gateway | 109,000 (360) | 0.19 | 0 | no | 0.8 | 0.1 |
| Power loss on the leader | 89,000 (0) | 0 | 0 | no | | 0.4 |
| A whole cell cut off for 16 s | 161,000 (0) | 0 | 13,218 | 16.9 s | 16.9 | 14.8 |
| A tenth of the machines cut off for 15 s | 283,000 (0) | 0.63 | 0 | no | 4.6 | 0.2 |
| A gateway's disk at 20 operations/s for 6 s | 198,000 (0) | 0 | 0 | no | | 0.1 |
| A gateway machine destroyed | 110,000 (554) | 0.18 | 0 | no | 1.1 | 0.1 |
| A wallet machine destroyed, and replaced after 50 s | 898,000 (0) | 0 | 0 | no | | 0.1 |
| Power loss everywhere, restart after 6 s | 2,303,000 (23,520) | 2.04 | 38,241 | not measured | 22.9 | **23.1** |
| Quorum durability: a cell cut off for 14 s | 2,600 (0) | 1.28 | 0 | no | 0.7 | 0.1 |
| Quorum durability: a tenth, with the leader, cut off for 14 s | 346,000 (0) | 4.31 | 0 | no | 5.8 | 0.7 |
| Quorum durability: 17 clocks stepped by 1 h and back | 117 (0) | 0 | 0 | no | | 0.2 |

- `verify` finds **P4 violated** after the power loss everywhere: reports were current 17 s after the restart, and the
  limit is 5 s. It also finds **P3 violated**, by the refusals of last cents that a healthy run has at 10 ms. At 40 ms, a
  run with 100 bidders killed and a gateway destroyed passes every check.
- After the loss of 100 bidders, a gateway or the leader, the rate of bids never fell below 93% of its earlier level.
  Goodput fell to 85% at worst and reached 95% again by the third second, but it varies by 10% without a fault.
- The quorum rows come from a run at `--deadline-ms 100`, which passes every check, with 97.4% bids and a p50 of 32 ms.
  At 40 ms, a fifth of its requests time out.

## Restarts on a tenth of the fleet

3 wallet replicas, 3 or 4 gateways and 32 or 40 bidders ran on 11 to 13 machines of the same kind, none of them selected,
at 20,000 to 24,000 requests/s with 40,000 campaigns and a 10 ms deadline. **These are not full-scale figures.**
The [journal](restarts.md) lists each run and its commit. `verify` passed every check that the runs exercised,
except P5 for the worst campaign (1.8 to 7.2%).

One rolling restart with even traffic, in which every request was answered. Shares come from the gateways' metrics.

| interval | `timeout` | in a gateway's seconds with at most 2% steal time | `overload` answers | within 10 ms of arrival |
|---|---|---|---|---|
| Healthy, 30 s | 1.16% | 0.02% | 0 | 99.69% |
| Each wallet restarts | 0.97% | 0.09% | 0 | 99.75% |
| Each gateway restarts | 0.82% | 0.12% | 1 | 99.44% |
| Each bidder machine restarts | 0.61% | 0.18% | 0 | 99.86% |

The second from 1 to 2 s after a SIGKILL, relative to five seconds before it, in three runs:

| loss | trials | bids | goodput |
|---|---|---|---|
| A quarter of the bidders | 5 | 98.5 to 101% | 90 to 125% |
| The wallet leader | 4 | 97.6 to 99.7% | 90 to 115% |
| A gateway | 4 | 98.6 to 104% | 57 to 102% |

- Bids return within 2 s. **For goodput that is not shown**, because it is also under 95% in 23% of the seconds far from
  any kill. From 3 s after a gateway's loss, while the others also re-replicated its receipts, bids fell to 78% in the worst
  second with two gateways left, and to 92% with three.
- After a power loss everywhere under load, reports were current 4.6 s after the restart command, and bids resumed after
  17 s. That is one trial. Two without load took 4.0 and 4.1 s, and one in which three bidders were not restarted took 14.4 s.

## Large inputs in release 0.2.0

`benchmarks/large-inputs` measures other callers, who send 1,000 requests/s to one gateway with two bidders and a deadline of 100 ms.
These are three runs of release 0.2.0 on an otherwise idle 32-vCPU machine. Every request of those callers got a bid.

| meanwhile | other callers' p99 in each run, ms |
|---|---|
| Nothing, worst window | 3.9; 4.7; 3.7 |
| Requests whose `bcat`, `badv`, `secure`, `wseat` or floor blocks the top 10,000 campaigns, worst kind | 3.8; 4.3; 3.9 |
| 100 impressions with 2,000 `badv` entries | 3.1; 4.0; 3.2 |
| 20 requests/s with 16,384 `badv` domains | 4.9; 4.3; 4.6 |
| The same with 16,384 URLs | 8.9; 8.2; 8.5 |
| The same with 256 non-ASCII domains | 4.6; 4.8; 4.3 |
| 20 requests/s with 16,384 `bcat` entries | 3.8; 3.5; 3.6 |
| 20 requests/s with 4,096 deals, or with impressions, deals and segments at their limit, worst kind | 5.8; 5.8; 7.0 |
| 10,000 campaigns start and end together | 4.4; 4.6; 3.9 |
| 75 MB of stalled uploads, which time out after 5 s | 3.9; 6.5; 4.6 |
| Importing 40,000 campaigns | 6.9; 6.1; 6.8 |
| Importing 4,000 campaigns with different lists of 5,000 domains, after which a bidder has 410 to 433 MB | 7.4; 5.7; 7.9 |
| Changing the prices of 100 of them | 4.3; 3.8; 4.7 |
| Adding a creative to 100 of them | 2.7; 4.9; 4.3 |
| Pausing and resuming 100 of them | 4.6; 4.3; 5.1 |

Every row is below the target of 10 ms in all three runs. The last four reached 9.8 to 14.3 ms before [some changes](large-inputs.md#after-the-published-runs)
to these paths. Gateways and bidders receive a campaign's targeting or creatives only if an edit changes them.

With `--cases catalog`, the bidders have indexed 400,000 generated campaigns 23.6, 22.6 and 22.9 s after the import starts. Meanwhile
the p99 is **16, 13 and 17 ms**, and up to 0.5% of requests get no bid.
