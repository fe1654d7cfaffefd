# The slowest requests of an import and of a whole machine

## Problem

An import of 40,000 campaigns at 50,000 requests/s left 47 to 63% good in the worst second. At 250,000 requests/s on 32 CPUs, 96.2 to 98.7% were good. Neither had been traced.

`experiments/tail/measure.py` names the longest stage of each sampled request that takes over 5 ms in the gateway. It also lists long steps of the cell's thread, collections,
and, from `perf`, waits for a CPU and for the disk. Its runs are unverified, and the tracing costs some CPU time.

## The import

With all nodes on 6 CPUs, it was as bad at 3,000 requests/s on a RAM disk, so neither the rate nor the disk explained it.

| guess | finding |
|---|---|
| **Indexing on the cell's thread** | Right. It takes 0.6 s of that thread in 2 s. A step of 16 campaigns was meant to take 0.2 ms, but 559 took over 0.4 ms, and a bid waits for about ten polls, each with a step |
| The sync of the stored campaigns | Wrong. The log's writer waited over 2 ms twice in 6 s, for 3 ms |
| Standing slices for 40,000 campaigns | Minor. About 30 ticks and 50 report replies took over 0.4 ms, 76 ms in all |
| Decoding the wallet's deltas | Minor: 18 ms in steps over 0.4 ms. Encoding the bidders' deltas takes 0.6 ms each, about 250 times |
| The witnesses' collections | Each pauses 67 times for 2.7 ms. A bid needs two of the three, so that adds to the tail but is below the deadline |
| Not guessed: **workers wait for their CPUs** | 3.2 s in waits over 1 ms, behind bidders, compilers and the wallets' audit files, while 60% of the CPU time was idle. Each worker was bound to one CPU. They [now are only when busy](admission-by-busy-share.md) |
| Not guessed: deoptimization | The first late batch and the first conflict of the index's lock deoptimize about 30 methods of the gateway within 0.2 s |

**A step now ends after 50 µs.** That also replaces the rule that counted a large entry as several. One run each, before the other changes of admission and placement:

| machine | step | timeouts and refusals | bids in the worst second |
|---|---|---|---|
| 5,000 requests/s; the gateway and the generator on 3 CPUs, the other nodes on 3 | 16 campaigns | 480 | 95.3% |
| | 50 µs | 88; 492 in a second run | 97.9; 92.9% |
| 50,000 requests/s on 16 idle CPUs | 16 campaigns | 70,000 | 47% |
| | 50 µs, and all nodes in one session | 14,900 | 72% |

In both runs on 16 CPUs the generator's own p99 lag was 39 to 52 ms, which was not explained.

**The target of 99.5% remains missed.** One run of `experiments/matching/measure` with the changes of admission and placement, and up to 18 workers, had 95, 77, 46, 98 and 94% good
in the five seconds from the import's start. The host was contended, and an earlier second without an import had 98.8%. That run shows no gain in the worst second.

Not built: indexing on a thread of its own. The cell's thread also writes the index, for refused prices, and a descheduled writer would stop it and every worker. A slower pace is not
possible either, because an edit that follows an import must bid within 2 s.

## 250,000 requests/s

Each row is 7 s on a 32-CPU machine. The stages are the longest ones of the requests over 5 ms, in percent of all requests.

| data on | sessions | the host's delay of the CPUs, s | within 10 ms | until read | inbox | sync | handover | witnesses |
|---|---|---|---|---|---|---|---|---|
| Disk | One for each node | 176 | 62% | 1.9 | 4.8 | 30.9 | 4.7 | 0.9 |
| Disk | One | 8 | 96.7% | 5.9 | 2.9 | 7.0 | 1.7 | 0.4 |
| RAM | One for each node | 25 | 97.2% | 4.5 | 3.2 | 1.4 | 1.3 | 1.0 |
| RAM | One | 1 | 99.2% | 3.2 | 1.3 | 0.8 | 0.6 | 0.5 |

- **The disk is only a part.** On a RAM disk and a quiet host, p99 was still 9.5 ms. The two traced waits over 2 ms on the quieter host both overlapped a discard of 24 to 32 MB, which is the size of a segment.
- **The 12 workers are 70% busy while a third of the CPUs idle,** and one ran for up to 100 ms without a pause.
- **The worst tenths of a second coincide with the gateway's young collections,** whose barriers slow every thread. A request allocates 3.9 KB, of which its body is the largest part at 0.9, so a cycle starts every 0.3 to 1 s.
- No step of the cell's thread matters. The longest kind is a report's reply, at 0.8 ms 22 times a second.
- One session for all nodes makes nice values count between them. The host's delay differed too much to show a gain. An import that saturates 6 CPUs was worse with it, at 54 and 8% bids in the worst second against 55 and 47%, so `cluster up` is unchanged.

**Raising `MAX_WORKER_COUNT` from 12 to 18 showed no gain,** so it stays. The host was contended in all three alternating, unverified runs of 10 s, so this does not refute it for an idle one:

| workers | good answers a second, in thousands | the host's delay of the CPUs, s |
|---|---|---|
| 12 | 5; 88; 224 | 509; 193; 123 |
| 18 | 15; 26; 183 | 354; 202; 60 |

The last figure of each row's delay also covers a run of `experiments/matching/measure`. The targets of 99.9% and a p99 of 5 ms **remain missed**.

Not built: a heap of 4 GB, for a third of the cycles. Its first touch takes [20 µs a page](speed.md#untouched-memory), so it would have to grow under load for about 10 s.

## The warm-up

A quarter of its generated campaigns are now paced. Four rounds take about 170 throttled refills, where they took none. The effect on a first second with paced campaigns was not measured.

A gateway's warm-up now takes 3 s instead of 3.5. Three alternating starts with `benchmarks/start --rate 2500`, on 6 CPUs of a shared machine and a RAM disk:

| warm-up, s | ready, s | good in the first second |
|---|---|---|
| 3.5 | 5.31; 4.71; 4.74 | 99.0; 100; 100% |
| **3** | 4.60; 4.30; 4.28 | 100; 100; 99.96% |

It has 0.25 s less to touch the heap, which leaves a smaller one on a machine whose memory is new.

In the contended run above, a gateway was ready in 4.87 s with 99.7% good in its first second, and a bidder in 4.22 s with 96.9%.

A bidder's start is unchanged. On the 6 CPUs it takes 2.3 to 2.6 s: 0.7 until its port is open, 0.8 for the warm-up, and the rest for the catalog. The last two could overlap only if the
wallet assigned a stream to a bidder that is warming up, which was not built.
