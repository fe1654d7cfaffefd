# The wallet's ceiling

## Problem

The ledger is one thread behind one Raft group. It should be sharded if it cannot take three times the full-size load of 32 cells, 400 streams, 40,000 campaigns and 250,000 bids/s.

## Method

`benchmarks/wallet-ceiling` runs three real replicas, with TLS and fdatasync. Synthetic cells generate open-loop Zipf 1.0 bids, report spend per stream, request a refill for about one bid in ten, and an on-demand grant for 0.4%. Budgets never run out, so recalls and exhaustion are not measured. Every completed run ended with the ledger's spend equal to the funded bids, to the micro.

**The three replicas and the generator shared four CPUs and one disk**, on a 32-core machine with a load average of 28-100. Rates are lower bounds, and latencies include much waiting for a CPU. Each table row comes from one run; a range covers its steps of 5 s.

## Results

| bids/s | grant mode | spend entries/s | leader's loop | report p99, ms | grant p50 / p99, ms | grants answered |
|---|---|---|---|---|---|---|
| 250,000 | memory | 235,000 | 30-33% | 13-20 | 0.7-1.4 / 6-11 | 100% |
| 750,000 | memory | 650,000 | 46-51% | 28-99 | 4-7 / 18-51 | 97-100% |
| 1,500,000 | memory | 1,140,000 | 62% | 87 | 21 / 47 | 100% |
| 250,000 | committed | 235,000 | 29-34% | 7-17 | 2.4-3.8 / 6-16 | 100% |
| 750,000 | committed | 650,000 | 49-51% | 27-41 | 8-13 / 25-39 | 95-100% |
| 1,500,000 | committed | 1,180,000 | 64% | 63 | 30 / 60 | 68% |
| 4,000,000 | committed | 2,150,000 | 74% | 342 | 153 / 306 | 22% |

At full size the leader receives 3,050 messages/s and commits 1.5 MB/s.

- **Reports and refills reach 16 times the load.** A cell has one report in flight, so a slower wallet gets fewer, larger reports, and sheds grants first. An earlier run, with ZGC's default heap sizing, lost a connection at 4,000,000 bids/s.
- **Grants within the deadline are not shown at three times the load.** Their median already takes half of the 10 ms or more.
- **A cascade is not sustained.** With 94% of 250,000 bids/s on demand, the wallet granted 127,000-143,000 of 235,000 a second, at a median of 30-35 ms, with the loop at 68-73% (three runs, both modes). The requests were spread over all campaigns, which costs more cache misses than a real cascade. In the loop's profile, the `TreeMap` of each stream's grants took 18% and `CampaignTable.getDefinition` 12%.

## Snapshots

The loop only copies page pointers, and another thread writes the snapshot in 0.2-0.8 s. At 250,000 bids/s, the slowest grant in the step with the leader's snapshot took 17 ms, against 12-25 ms in the other five steps (memory), and 28 ms against 9-22 ms (committed). So grants do not wait for the write. A stall of a few milliseconds would be lost in this noise.

## Garbage collector

Pauses of all three replicas, from start to exit, at 250,000 and then 750,000 bids/s:

| collector | median | p90 | maximum | leader's loop at 250,000 |
|---|---|---|---|---|
| **ZGC**, 1 GB soft limit | 0.04 ms | 0.13 ms | 1.0 ms | 27% |
| ZGC, no soft limit | 0.04 ms | 0.37 ms | 0.8 ms | 26% |
| Shenandoah, huge pages | 0.07 ms | 0.75 ms | 27 ms | 22% |
| G1, 5 ms goal, huge pages | 12 ms | 57 ms | 188 ms | 23% |

ZGC costs a few points of the loop, and alone keeps every pause inside a bid's deadline. Page faults on new heap were 8% of the loop's profile, so the wallet has a soft heap limit and a pretouched initial heap. The expected gain in loop time did not show: later runs, which also had other changes, used 29-34%.

## 1,000,000 bids/s, 400,000 campaigns, 8,000 bidders

With 128 cells, and bidders connected to the leader only, the wallet applied 836,000 spend entries/s with no election or fence in the measured 30 s. It was not usable: reports took 0.8 s at the median and 2.4 s at p99, and 5% of the grants (committed mode) were answered. All four CPUs were saturated, the leader's loop had 64% of one, the leader used 3.4 GB, a snapshot took 6 s, and starting all cells and bidders took 149 s. 667 cells, one per 12 bidders, were not run.

**The first bottleneck inside the wallet is per-campaign random access on the ledger's thread**, about 0.7 µs per entry. `Escrow.changeHolding` (25%) and `getDefinition` (15%) do little but load from tables far larger than the cache: holdings alone are cells x campaigns x 8 bytes, 410 MB here. Raft is not the limit, at 5 MB/s.

## Cheaper grants

The runs below had eight CPUs for the three replicas and the generator, shared with up to two simulations, at a load average of about 30. Steps last 5 s.

`--cascade` gives all grants to one campaign at a time, with 16 candidates each, as a real cascade does. Four changes were made together, and not measured alone: a sorted list in place of the `TreeMap`, codecs without reflection for grants, merged amounts for consecutive grants of one campaign, and a scan of the candidates that stops at the first grant. Three alternating pairs:

| grants/s offered | granted before, thousands/s | granted after | median before, ms | median after, ms |
|---|---|---|---|---|
| 235,000 | 186, 235, 190 | 235, 236, 235 | 6.9, 5.3, 7.9 | 1.2, 4.7, 2.8 |
| 705,000 | 466, connection lost, 382 | 705, 643, 704 | 89, -, 294 | 4.2, 29, 16 |
| 940,000 | 405, -, 301 | 947, 727, 737 | 78, -, 153 | 4.8, 229, 37 |

- The ceiling in a cascade is 727,000-947,000 grants/s, 3.1 to 4 times the load. At three times, the median fitted a deadline in one of these three runs, the one without simulations beside it. At 1,410,000 offered, the generator lost a connection.
- Grants spread over all campaigns, as in the first measurement, reach 247,000/s.
- Under Zipf demand with 1% on demand, every grant is answered at 250,000, 750,000 and 1,500,000 bids/s, at medians of 0.8, 1.7-4.0 and 8.2 ms. At 3,000,000, reports keep up and 36% of grants are answered.
- At 1,000,000 bids/s, 400,000 campaigns, 128 cells and 8,000 bidders, the wallet applied 891,000-961,000 spend entries/s with no election in 25 s. The leader's loop was at 84-95%, reports took 185-357 ms at the median, and 0-30% of grants were answered, after about 90 ms. Starting took 119 s, and a timeout ended the run before its accounting check.

The simulator run of that size took 21 minutes and a 47 GB heap. It needed three local edits that are not in the tree: 32-bit slice tables for bidders, catalog deltas shared between bidders, and gateways that start 20 s before the bidders. A fourth, which skipped catalog entries, broke matching and wasted the first run.

## Choice

The ledger stays unsharded: its throughput is over three times the full-size load, in a cascade too. Four times the traffic with ten times the campaigns is beyond it. The untried steps, cheapest first: price and status in the account's row; a pass that prefetches a report's accounts; sharding by campaign, which divides both the entry rate and the tables.

## Fences at four times the load

A cascade of 1,000,000 bids/s got healthy cells fenced. I guessed that reports waited behind grants, and made the wallet
refuse a batch that has waited a deadline in its queue. The fences remained, and the leader's loop was then 16% busy. **The
generator had saturated**: each tick sent all bids since the previous one, so ticks grew to seconds, and its cells really were
silent. It now sheds what falls due in a stall beyond 20 ms, as a gateway does, and counts those grants as unanswered. No cell
was fenced up to 2,000,000 bids/s.

The refusal stays, because a grant that late funds nothing. It lowers the share of answered grants in overload, which had
included such grants. The limit of 64 deferred grants now applies to each cell; that was not timed apart. With 32 cells a
report ends the deferral about every millisecond anyway, so a cascade still makes one log entry for each batch.
