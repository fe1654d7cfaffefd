# Speed on one machine

## Problem

At 250,000 requests/s on 32 vCPUs, with 8 gateways and 8 bidders, 0.5% of answers were good. A request took 75 µs of the
system and 28 µs of the generator, which is 26 cores, and 97% timed out. The prototype had suggested 21 to 31 µs.

Figures are single runs of `bin/benchmark` on an otherwise idle virtual machine. Those marked *shared* ran beside other
work. Most variants were compared in overload, which was a mistake: it shows CPU time, and says little about the tail.

## Profile

Half of a gateway's event loop was in the kernel, 38% in `send`, and about 10% in waking the receiver. Decoding HTTP took
6%, and the protocol logic little more. A bidder spent 32% parsing and 27% matching, and its collector's threads added a
quarter. The wallets' time was mostly in Raft, with one commit for each batch of grants. All *shared*.

## Changes

| change | without | with | kept |
|---|---|---|---|
| Bidder: serial collector with huge pages | 29.9 µs | 18.8 µs | yes |
| Bidder: generational Shenandoah with huge pages | 29.9 µs | 24.5 µs | no |
| Bidder: ZGC with 1 GB and full inlining | 29.9 µs | 18.3 µs | no: the limit is 300 MB |
| Gateway: the same three | 34.0 µs | 34.3, 36.1, 36.2 µs | no |
| Gateway: at most one loop iteration per 400 or 800 µs | 33.4 µs | 34.0, 34.6 µs | no |
| Gateway: Netty's pooled allocator | 41.4 µs | 42.3 µs | no |
| Gateway: serial collector, after shedding | goodput 50,000 | 96,000 | no: equal CPU time, and its pauses were not measured |
| Generator: sleeps outside the selector, 200 µs tick | goodput 33,000 | 61,000 | yes; its CPU time did not change |
| Dispatch to bidders at most once per 1 ms | goodput 13,000, on a busy host | 33,000 | no, see below |

Two kept changes were not measured alone. A bidder stores its retained offers as bytes, so young collections copy nothing
and take about 1 ms. The wallet defers an answered grant by up to 10 ms, so that it shares a commit; the wallets' CPU time
at 150,000 requests/s did not fall. The serial collector has a cost: a full collection stops a bidder. None occurred in
a minute with 40,000 campaigns, and its length with 400,000 is unmeasured.

## Overload

A no-bid costs a gateway most of what a bid costs, so prompt refusals cannot protect it. The gateway now limits its
requests in flight, writes at most 32 responses between two polls of its sockets, and writes refusals only after bids.
Waiting refusals hold the callers' connections, which slows the callers.

One gateway that was offered 70,000 requests/s kept a goodput of 34,600, with 0.3% timeouts (*shared*). Two that were
offered 160,000 kept 71,000. It helps much less when the whole machine lacks CPU. The price is that a short stall also
ends in `overload` answers, and that these can be late.

## Dispatch batching failed

Below saturation a gateway takes 57 to 130 µs per request, against 30 to 40 at saturation, because few requests share a
frame or a sync. Holding requests for up to 500 µs should have closed that gap. At 15,000 requests/s per gateway it took
55, 67 and 74 µs, against 67, 59 and 71 µs without (alternating, *shared*, and dominated by the other load).

It also caused misses in simulated cascades: 30 of 75,000 requests with committed grants, and still 6 with memory grants
when it was suspended while grants were likely. `experiments/dispatch-batching.patch` applies to commit `c06a3f0`.

## Cold start

The first on-demand grant missed its deadline in 4 of 4 starts. With a wallet warm-up, one-price campaigns in the warm-up
traffic and the deferred append, it was in time in 2 of 2.

The JDK's AOT cache took a bidder's start from 3.8 to 3.1 s with the serial collector, and from 4.7 to 4.4 s with ZGC
(*shared*). The warm-up got no faster. That does not repay a training run and a file of 50 MB for each role.

## Idle connections stopped a gateway

20,000 idle connections reached the process's descriptor limit. The gateway stopped bidding, and did not resume when they
closed, presumably because its log could not open the next segment. A port now leaves 512 descriptors free, and the same
benchmark has 99.95% good answers.

## What this machine charges for

The changes above left Saltmarsh at 0.83 times the peer's goodput, with an unexplained tail. Small C loops and
async-profiler then gave the machine's prices. Everything from here on is *shared*, so variants ran side by side: one
gateway or bidder of each kind in the same cluster, under the same traffic.

| operation | cost |
|---|---|
| A load that misses the 1 MB L2 cache. Other tenants leave almost nothing of L3. | 170-260 ns |
| Waking a sleeping thread, for the waker and the sleeper | 18 and 27 µs |
| One `fdatasync`, which sleeps twice | 130-170 µs of CPU time |
| Sending one response over loopback; receiving a request and polling for it | 12 µs; 3.5 µs |
| The first touch of a huge page | 8 ms |

One pass through a cell (dispatch, bidder, sync, responses) thus has a fixed cost of 300 µs. With the gateway's loop held
to one iteration per period, at 14,000 requests/s:

| period | gateway loop | log writer | bidder | sum, µs per request | mean latency in the gateway |
|---|---|---|---|---|---|
| 0.5 ms | 45.6 | 13.2 | 27.6 | 86 | 1.7 ms |
| 1.5 ms | 41.4 | 7.8 | 23.4 | 73 | 3.7 ms |
| 5 ms | 37.5 | 3.9 | 18.6 | 60 | 11.3 ms |

The saturated peer takes 78 µs. Only threads that never idle, and so keep their caches, get below 60: one overloaded
cell took about 40 µs per answer, with no time left for a stall. **Twice the peer's goodput looks out of reach on this
machine.** Both systems pay 15.5 µs in the kernel for the caller's exchange, and about 25 µs for the same
HTTP decoder, parser and index. The peer adds two more exchanges and 8 µs of Valkey, so a Saltmarsh whose frames, TLS,
receipts and wallet were free would reach 2.0 times. The prototype's 2.5 times had neither matching nor accounts, whose
cost here is cache misses.

## The tail

| cause | evidence | change | gain by itself |
|---|---|---|---|
| A thread that wakes up waits behind a compiler, a collector or another node, for up to a 3 ms time slice | 20 µs of run-queue wait per request at 80,000/s on 8 CPUs, a fifth of which were idle | Event loops ask for a slice of 0.7 ms and the log writer for 0.2 ms | See below |
| Linux doubles a descriptor table under an RCU grace period. A stall makes callers open connections, which causes the next. | Gateway loops in `expand_files` for 16-29 ms, and all of the generator's senders for up to 35 ms | The table is grown at the start | Those stalls; not timed apart |
| A bidder's collection touches a new huge page | Pauses alternated between 4 and 12 ms during an import | A pre-touched heap, and 5 MB of young space | 2.4-3.9 ms during an import, 0.9 ms otherwise |
| A bidder indexes a whole delta, and the gateway compresses one for each bidder, without a pause | Profile of an import | 16 campaigns between requests, and one delta per 6 ms | Within the noise at 90% of peak |

Timeouts and `overload` answers in 3 s at 64,000 requests/s on 8 CPUs, with the setting changed in one running cluster:

| setting | four rounds | kept |
|---|---|---|
| Default | 2,006; 3,984; 3,825; 1,418 | |
| Each gateway loop pinned to its own CPU | 3,637; 4,203; 9,962; 1,115 | no |
| All other threads under `SCHED_IDLE` | 2,184; 2,705; 1,845; 2,708 | no |
| Short slices | 426; 638; 1,110; 1,551 | yes, for the peer too |
| Short slices and pinning | 1,240; 2,244; 2,590; 1,665 | no |

## More changes

| change | without | with | kept |
|---|---|---|---|
| `LoopPacer`: one iteration per 0.5 ms while 12 requests are in flight and none is 3 ms old | see below | | yes |
| Dispatch and sync start before the responses are written; templates in flat arrays | not timed apart | | yes |
| Gateway on io_uring with a buffer ring (`experiments/io-uring.patch`, for commit `be668ed`) | 40.5 µs | 41.1 µs | no |
| Default inlining: gateway; bidder | 45.6; 29.1 µs | 44.4; 27.6 µs | no: it doubles compilation |
| The same, and the serial collector on the gateway | 44.4 µs | 42.9 µs | no: pauses of 2-3 ms |
| No uncommon traps: gateway; bidder | 38.8; 22.3 µs | 41.3; 24.1 µs | no: the first seconds were no better |
| Gateway warm-up of 10 s instead of 2: failed requests in the first 9 s at 18,000/s | 28,904 | 11,182 | yes |

The pacer succeeded where dispatch batching had failed, because it sleeps outside the selector, paces the syncs too, and
stops as soon as a request is short of time. Its sleep counts against the deadline. The period was switched every 3 s
at 60,000 requests/s on 8 CPUs:

| period | callers' p50, ms | bad answers per second, 3 cells | the same, 4 cells |
|---|---|---|---|
| none | 2.3 | 343 | 911 |
| 0.45 ms | 3.1 | 494 | 227 |
| 0.8 ms | 3.8-4.1 | 764 | 524 |

It buys CPU time with latency, and its effect on the tail is within the noise.

## A fixed in-flight limit collapsed

The limit was raised from 250 to 500, so that a short stall would cause no `overload` answers. On a host that then
withheld 22 to 40% of all CPU time, 1 to 11% of 200,000 requests/s got a bid: nearly all were admitted and timed out.
`InFlightLimit` now moves between 142 and 500 with the share of late answers. That host's state could not be reproduced,
so the gain there is unmeasured.

## Refusals took the event loop

With those changes, two overloaded gateways kept a goodput of only 25,700. The suspects were the in-flight limit, the test
of the send queue, and the responses per poll. All three were wrong. One gateway's settings were switched every 2 s, at
60,000 requests/s, beside a reference with 32 bids and 2 refusals per poll. The host withheld a quarter of the CPU time.

| setting | goodput in four rounds, thousands | the reference in the same seconds |
|---|---|---|
| Up to 64 refusals per poll | 0.7; 0.5; 0.4; 0.1 | 11.2; 10.3; 5.1; 4.0 |
| 8 refusals | 8.9; 9.0; 4.0; 7.3 | 13.1; 11.3; 4.7; 5.5 |
| 1 refusal | 10.8; 8.5; 6.2; 11.3 | 12.6; 8.2; 7.4; 9.7 |
| 64 bids | 9.0; 8.0; 3.4; 5.0 | 13.4; 13.0; 5.1; 9.3 |
| A limit that falls four times as fast, to 100 | 15.6; 6.7; 4.4; 15.4 | 17.1; 6.7; 2.8; 11.8 |

A refusal frees a connection, whose next request must be read and refused too. 64 of those made each iteration over 1 ms
longer, and an admitted request needs three or four iterations. With one or two refusals per poll, and no steal time, one
gateway gave 36,000 and 38,000 good answers in a second.

On real machines the in-flight limit also sank to its minimum at 8,000 requests/s, because the network made answers late.
The burst after a 15 ms stall was then refused. The limit now falls only above 14,000 requests/s.

## ZGC pauses without a safepoint

The gateway's safepoints took 0.1 ms, so the collector had been ruled out. But 1.3% of the event loop's samples were in
ZGC's barriers, and those come in a few bursts: about 25 ms for each cycle, every 2 to 3 s. Each phase change arms the
entry barrier of every compiled method. Its slow path executes `CPUID`, which leaves the virtual machine and takes 6.2 µs
here. Relocation by the load barrier is the rest.

Four gateways side by side, at 12,000 requests/s each, *shared*:

| collector | collections in 20 s | safepoint p50; longest, import included, ms | loop CPU µs | kept |
|---|---|---|---|---|
| ZGC, soft limit 384 MB | about 7 | 0.15; 9 | 48.0 | no |
| Serial, 16 MB young | 71 | 1.8; 23 | 46.4 | no: also full collections |
| G1, 24 MB young | 41 | 4.3; 37 | 45.6 | no |
| ZGC, soft limit 1,400 MB, no proactive cycles | 2 | 0.16; 6 | 48.0 | yes |

Alternating runs on an idle machine, at 60,000 deal requests/s on four cells, had 99.95%, 99.67% and 99.70% in time with the
small heap, and 99.85%, 99.93% and 99.99% with the large one. That version also summed offers as soon as their outcome was
replicated, which was not timed apart.

I assumed that the warm-up would touch the larger heap. It touched a fraction, and page faults then took a tenth of the
loop for the first 10 s of traffic. `HeapToucher` took them from about 10,000 a second to 570.

## The scheduler leaves CPUs idle

At 180,000 requests/s, the generator's senders waited for a CPU for 21 µs per request and gateway loops for 11 µs, while
nine of 32 CPUs idled. Earlier attempts had pinned only some of the threads. One cluster of ten cells was switched every
3 s at 170,000 requests/s; the figures are one sender's, for six seconds each:

| pinned to one CPU each | p50, ms | p99, ms |
|---|---|---|
| Nothing | 3.1-4.6 | 10-51 |
| Senders | 3.3-4.1 | 9-52 |
| Senders, with no other thread on their CPUs | 3.0-3.3 | 21-89 |
| Senders, bidders and gateways, with no other thread on the gateways' CPUs (kept) | 2.7-3.0 | 4.6-6.7 |
| The same, and each log writer on a bidder's CPU | 2.7-2.8 | 4.6-6.9 |

It is a script, `bin/pin-threads`, and no default: a pinned thread cannot leave a CPU that other work takes. In that very
run, senders that shared their CPUs with a build dropped 13% of all requests.

## Whole machine

Without pinning, three alternating runs of 15 s at 150,000 open requests/s on ten cells gave these. For 300 s at 16% steal
time, `eebc763` gave 82,323.

| version | goodput | p99, ms | CPU µs per request |
|---|---|---|---|
| `Baseline:` commit | 127,507; 129,209; 108,970 | 39; 43; 46 | 115; 115; 115 |
| `eebc763` | 138,206; 142,316; 138,433 | 75; 30; 78 | 91; 88; 90 |

With pinning, nine cells and seven senders on 26 CPUs answered 99.47% of 190,000 open requests/s in time. At 250,000
requests/s with eight senders, goodput was 179,925 (open, 11 cells), 80,980 (deals, 11 cells) and 221,266 (deals, 10 cells).
The senders were the bottleneck, so the published runs have ten. Three runs at 190,000 to 200,000 requests/s, while the host
withheld five to seven cores, had a goodput under 7,000; two of them covered only the first 8 s.

## Untouched memory

Two comparisons on fresh machines failed far below saturation. With `eebc763`, deal traffic reached 0.22, 0.63 and 0.12
times the peer's goodput. With `91266b4` it was open traffic, at 0.35, 0.22 and 0.26 (deals 0.39, 1.04 and 1.14): four
windows at 23,000 to 30,000 requests/s had 78-91% good answers, with no steal time. I blamed deals, then the collector, and
ruled out page faults because none was major.

A `perf` trace of all CPUs then caught two gateways saturated for 4 s at only 12,500 requests/s each. Their top symbol was
the kernel's `post_alloc_hook`: about 19 µs for each new page of the heap, presumably because the host must supply it too.
The warm-up had not touched the whole heap, and a wallet touched only a third of its own. A machine that has used its
memory before pays much less, which is why reruns passed.

A gateway now fills its heap in the last stage of its warm-up, and sets the soft limit to 90% of what it touched. Wallets are
unchanged. Three versions that touched the whole heap of both roles failed the fault suite:

| touching | failure |
|---|---|
| From the start of the process | `kill-all`: bids resumed too late |
| The same, at nice 10 | `kill-all`, in one of two runs. Side by side, goodput was back after 26.7 s instead of 24.7. |
| After the warm-up | `quorum-rolling-restart`, twice: 197 and 55 timeouts, most as a wallet became the leader while touching |

A small serial heap would avoid the problem, but its young pauses on a gateway took 4.9 ms at the median with 8 MB, and
9.5 ms with 64 MB.

The trace also showed two event loops on one CPU while others idled. Answers over 7 ms at 70,000 requests/s on 8 CPUs, as
medians of eight alternating seconds:

| threads | over 7 ms | kept |
|---|---|---|
| Not pinned | 4.1% | |
| Background threads on one CPU | 2.6% | no |
| ... and a CPU for each gateway | 1.0% | no |
| A CPU for each gateway, and one for each bidder and log writer | 0.58% | yes |
| ... and a low priority for background threads | 0.41% | for bidders' compilers; [not for others](stalls.md#event-loops-wait-for-compilers) |
| ... and real-time priority for log writers | 0.43% | no |

Real-time priority for the event loops was worse than none: 1.7% against 0.8% at 55,000 requests/s.

## Small changes

| change | without | with | kept |
|---|---|---|---|
| Zeros written in 16 KiB pieces, which become smaller folios: the log writer's system time | 8.4 µs | 7.2 µs | yes |
| One reused buffer for HTTP reads and responses (`experiments/buffer-reuse.patch`, for commit `70c671e`) | 39.0 µs | 39.3 µs | no |
| Bidder with 2 MB of young space | 22.8 µs | 23.4 µs | no |
| Signatures beside their postings (`experiments/inline-signatures.patch`, for commit `9c95fbf`), although loading them was 9% of the profile | 22.1 µs | 22.2 µs | no |
| Gateway with generational Shenandoah and huge pages; with the pooled allocator; without Netty's checks and recycler | 37.4 µs | 38.7; 37.9; 37.5 µs | no |
| Seven cells on 8 CPUs, each with its loop, log writer and bidder on one CPU, so that no wake-up crosses CPUs | 63 µs | 57-65 µs, saturated | no: the other threads overloaded the last CPU |
| Backup batches every 100 ms instead of 40: the gateways' and bidders' background threads | 4.3 µs | 3.1 µs | no: within the noise |
| One Jackson factory for the warm-up and real requests | not timed | | yes |

## JVM options side by side

Six cells at 19,000 deal requests/s each, with one variant in each, in two windows of 30 s. CPU µs of the event loop:

| option | gateway | bidder | kept |
|---|---|---|---|
| None, on two nodes | 36.3-38.4 | 22.0-23.0 | |
| Default inlining | 35.2; 35.8 | 20.4; 21.2 | no, see below |
| Longer allocation prefetches | 36.8; 37.1 | 22.6; 23.3 | no |
| Promotion after one collection | 37.0; 37.6 | | no |
| 24 MB of young space | | 22.0; 22.4, and 1 µs less in the collector | no: longer pauses during an import |

Gateways had the default inlining from `5bfe362` to `a51fe5b`. Killing a bidder then cost 307 and 454 answers, and an import 453
and 1,144. With less inlining they cost 0 and 76. Presumably a deoptimization discards more code. Four more runs were too
noisy to compare: one had steal time, and unpinned clusters did far worse on CPUs 16 to 31 than on 0 to 15. The evidence is thin,
but 2 µs do not repay that risk.

## A CPU for background threads

At 70,000 requests/s on 8 CPUs, with no steal time, 2 to 10% of answers took over 8 ms. Wallets, collectors, compilers and
backups need about one CPU together, in bursts, and shared the bidders' CPUs. Linux gives each node's session an equal
weight, so no priority inside a node helps. Three idle wallets alone take 0.4 cores, in about 2,200 wake-ups a second.

| layout, switched in one cluster | answers over 8 ms in seven windows, % |
|---|---|
| Background threads on the four CPUs of the bidders and log writers | 11.5; 2.3; 7.0; 10.4; 5.0; 10.6; 9.0 |
| One CPU for them, and three for the bidders and log writers (kept) | 0.34; 2.6; 2.1; 5.6; 1.3; 2.5; 13.6 |
| ... and each log writer on its gateway's CPU; the last four with a pacer period of 0.8 ms | 1.4; 0.55; 1.2; 1.6; 0.02; 3.4; 6.9 |

The last layout takes CPU time from the loop that saturates first. From one window to the next, the same gateway loop took 32
to 46 µs per request, presumably as other tenants used the caches.

## What a relay reaches

`benchmarks/relay` has the two hops and the sync, and no TLS, parsing, matching or wallet. With pinned threads, in one run each,
four relays on 8 CPUs answered 99.995% of 130,000 requests/s in time. Eight on 16 CPUs answered 98.2% of 250,000, and may have
been saturated. So this machine's disk and scheduler do not rule out twice the peer's rate. The CPU time of the real work does:
110,000 to 140,000 requests/s at three quarters of 8 CPUs allow 43 to 55 µs each.

## Open

- A gateway's event loop saturates first. Several HTTP threads for one cell would share its syncs, but add two wake-ups
  to each batch; by the prices above that gains nothing on 8 CPUs, and it was not built.
- Bursts of the wallets' compilers, collectors, snapshots and spend reads take a share of some event loop's CPU for 20 to
  100 ms.
- In one window of the comparison, a cell with one bidder answered 138 requests `unavailable`. That is the intended answer
  once the only bidder has been silent for five deadlines. At 3,000 requests/s, a pause of 30 ms gave none, one of 100 ms gave 159, and
  a forced full collection of 101 ms gave 135. What paused the bidder in that window is unknown.
- With 20,000 idle connections, the worst second's p99 is 6 to 95 ms. A collection that moves their objects is the first suspect.
- Traffic that starts at its full rate fails for its first seconds, while code is recompiled and creatives are encoded.
- With `c9e0915`, no window under 75,000 requests/s had less than 98.5% good answers, but half missed 99.9%. The
  machine was no longer fresh.
- One of three runs of commit `a6ca2a9` at 60,000 requests/s violated P4. Its first 12 s were overloaded, and its record
  was not kept.
