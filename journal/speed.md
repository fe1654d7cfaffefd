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

## Open

- The tail. At 60,000 requests/s, with most CPUs idle, p99 was 60 ms, although the generator was punctual and gateways
  timed out only 0.4%. Record event-loop stalls, collector stalls and sync times next.
- The cost below saturation. A minimum interval between syncs, and io_uring, were not tried in the product.
- The first seconds of full load on cold JVMs still time out.
