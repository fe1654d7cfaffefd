# Pricers and routing, measured for release 0.4.0

## Problem

[The first results](routing-by-measured-work.md#results) preceded workers, their placement and the cell's batches. P5 with 400 serving bidders had been simulated only with 10,000 campaigns or fewer.

## Real processes

`benchmarks/pricers --warmup-seconds 18 --duration-seconds 10` on commit bddfb3e0, with a pricer of 300 µs, on an otherwise idle 32-vCPU machine. The verifier found no violation.
During the first four cases, its CPUs waited 8, 37 and 144 s for their host in runs 1, 2 and 3.

| case | good answers in runs 1; 2; 3, % | target | busiest bidder over the mean | utilization |
|---|---|---|---|---|
| 16,000 requests/s on 12 bidders | 99.96; **80.9**; 99.99 | 99.5 | 1.03 to 1.06 | 0.46 to 0.48 |
| 4 bidders with a CPU each, 7,368 requests/s | 99.6; 99.98; 99.96 | 99 | 1.04 to 1.05 | 0.65 to 0.70 |
| 8 bidders, 14,737 requests/s | 99.7; 99.7; **42.1** | 99 | 1.05 to 1.09 | 0.64 to 0.83 |
| 16 bidders, 29,474 requests/s | **98.3; 98.5; 92.0** | 99 | 1.08 to 1.11 | 0.79 to 0.80 |
| The traffic doubles and halves: outside the 15 s after the rise | 99.97; 99.93 | 99 | | |
| The same, inside | 99.88; 99.84 | | | |

Pausing 3 of 12 bidders lost 0.019 and 0.020 s of traffic, and killing 3 lost 0.005 and 0.022 s, against a target of 0.1.

- The run with 80.9% lost 2 requests in its first 6 s, and 30,600 in its last 4. The run with 42.1% was bad throughout. The host is the likely cause of both, but its delay is known only for whole runs.
- **With 16 bidders, the gateways answered only 442 to 607 requests with `timeout` or `overload`, of 4,500 to 23,600 bad ones.** The others left in time and arrived late, or were sent late, which points at the generator.
  It had two event loops and a heap of 2 GB. The benchmark now gives it twice as much of both, and prints its lag. It also gives gateways `--cpus`, because a gateway moves its new threads to the CPUs that it started with.
- A request took 345 to 360 µs of a bidder's time with free CPUs, and up to 450 with one CPU for each bidder. So "70% of the capacity", which assumes 380, is 80% with 8 and 16 bidders.

## P5 with 400 serving bidders

```sh
JAVA_TOOL_OPTIONS=-Xmx11g bin/simulate slices --grant-mode memory --seed 7301 --seconds 3 --pricer-work-us 670 --workload scaling   # 9 minutes
```

32 cells, 250,000 requests/s, 40,000 campaigns and the `uniform` network. With 670 µs the bidders are about 42% busy. **P5 holds in every run,** and no change was made for it.
The catalogs of 400 bidders need over 5 GB, and with that heap a run thrashes for 15 minutes before it fails.

| workload | pricer, µs | misses | worst campaign | timeouts | leader's messages/s |
|---|---|---|---|---|---|
| `scaling`: 100 more bidders, then 100 fewer | 300 | 0 of 6,393,457 | 0 | 55 | 2,037 |
| The same | 670 | 0 of 6,393,488 | 0 | 45 | 2,039 |
| `zipf` | 300 | 0 of 741,326 | 0 | 0 | 1,652 |
| `zipf` | 670 | 1 | 0.32% | 62 | 1,657 |
| `flash_5` | 670 | 0 | 0 | 42 | 1,591 |
| `floors` | 670 | 0 | 0 | 64 | 2,205 |
| `moving_crowd` | 670 | 4 | 0.11% | 33 | 3,164 |
| `cascade` | 670 | 0 | 0 | 68 | 17,368 |

Each row is one seed. **The simulator still exits with status 1 for the timeouts,** because it requires that no request is lost. In `zipf` and `cascade` they are all in the first 30 ms, in which the rate
steps from 0 to 250,000 and no bidder has been measured. In `scaling` with 670 µs, 26 are there and 19 in one tenth of a second while the gateway and the bidders join. Networks with stalls were not run with a pricer.

## The manual

Its steps ran as written from the unpacked release archive, outside the checkout, with one replica and other ports. The bid's CPM was 2.

The benchmark was not run again after its generator was enlarged, so that explanation of the miss with 16 bidders is untested.
