# Batches, routing and admission by measured work

## Problem

Three mechanisms each assumed one machine's speed.

- `BidderStream` counted 1 µs for a request and 10 ns for a byte, and the router stayed with one bidder. With 300 µs for each auction,
  12 bidders answered 38 to 46% of 16,000 requests/s well, and 24 bidders 47 to 54%.
- `InFlightLimit` took answers later than 6 ms for saturation above 14,000 requests/s. [A real fleet](time-profile.md), where the network alone
  made the typical answer take 7.4 ms, refused 24% of its requests while its gateways' loops ran for 41% of the time.
- A timer held each batch for 0.5 to 2 ms, and `LoopPacer` slept between iterations. In a prototype, batches that follow the previous
  sync had a p50 of 1.5 ms and a p99 of 4.5, against 3.75 and 9.75.

[The manual](../docs/routing.md) has the rules that replace them. This file has the reasons.

## Choices

**The bidder reports its queue and service time.** The gateway sees only their sum with the round trip, and it needs them apart:
refusals shorten a queue, and not a network. The figures are elapsed times, so a bidder without a CPU counts as slow.
One sample counts as at most four times its prediction. Otherwise one collection would predict a long queue, and cause refusals.

**A batch waits for its predecessor, but only for a sixth of its slack.** The pure rule makes the cycle a round trip and a sync, about
6 ms on the fleet, and adds half of that to each request. The limit shrinks as the network gets slower, which replaces the latency-bound mode. It stops at
0.5 ms, so that a slow cell does not shrink its batches until their cost saturates it. Full batches never wait, so holding one idles no bidder for more than its work.

**The number of warm bidders is the square of the load over 50%.** These were rejected by calculation, and not built:

| rule | why not |
|---|---|
| Always the earliest finish | Noise in the round trips spreads cheap auctions over every bidder. [That cost](batching.md) 101 µs for a request at 625 requests/s, against 19 at 7,500 |
| The oldest bidder within a margin of the fastest | At 70% load the first bidders are never idle: the busiest has 1.43 times the mean, and a new one gets nothing |
| As many as the load needs at 50% | A fleet at 35% leaves a quarter of its bidders cold, a new one among them |

Among the warm bidders, a penalty for utilization above the mean evens out unequal round trips. Bidders below the mean get no bonus, because a new and cold one would get the most.

**Admission has two thresholds.** After a stall, an old request may still succeed, and delays nobody. Under overload, a queue that may fill the
whole slack makes half of the admitted requests late. The mean wait over 80 ms tells the two apart. Also rejected by reasoning: a limit from
throughput by Little's law, which refuses on a slow network as the old limit did.

**A failed auction counts as a whole deadline.** A pricer that throws answers fastest, and would attract the cell's traffic.

## What failed

| first version | result | now |
|---|---|---|
| Batches of at most 1 ms of work, which is two auctions of 380 µs | A bidder's event loop took 100 µs for each request, 65 of them for packets and wake-ups. Four bidders with a CPU each answered 87% of 9,333 requests/s well; with batches of 1.8 ms, 94%. Eight: 92% and 98% | The bound grows with the utilization, to 2 ms |
| Outcomes left 2 ms after the previous batch | Once batches are rarer than that, each causes an empty batch and its reply too | The delay grows with the batches' work |
| Service time was the sum of matching and pricing | On one CPU the pricer's elapsed time includes later batches' matching, so bidders seemed to take 460 µs and took 410 | The larger of the two |
| Only the utilization widened the set of warm bidders, and an unmeasured bidder took no time | In the simulator, the first 14 ms of a pricer's traffic timed out on one bidder | A long queue widens it at once, and a pricer's first batches have one request |
| The embedded bidder kept its requests until another was 5 ms faster | A request can be auctioned again only in its first 4.5 ms, so none was saved when two witnesses paused | 2 ms, and more with the load |
| Every stream of a cell had the same two witnesses | Pausing those two of eight bidders stopped the cell for 0.1 s, and lost 0.16 s of traffic | Bidders with a pricer share the witnessing evenly |

The rows with processes are single runs on an idle 32-CPU machine. The CPU times are from shared CPUs.

## Results

`benchmarks/pricers`, with 300 µs for the pricer and 40,000 campaigns, on an idle 32-CPU machine. Every answer was verified. Each row is one run,
of 12 s after 18 s of warm-up. A bidder's capacity counts 80 µs besides the pricer's time, except in the row that says otherwise.

| case | requests/s | good answers | busiest bidder over the mean |
|---|---|---|---|
| 12 bidders, 2 gateways | 16,000 | 99.98% | 1.07 |
| 4 bidders with a CPU each, at 70% | 7,368 | 99.89% | 1.06 |
| 8 | 14,737 | 99.74% | 1.06 |
| 16 | 29,474 | 99.81% | 1.10 |
| 4, at 70% by the pricer's time alone, which is 88% utilization | 9,333 | 98.94% | 1.04 |
| The traffic doubles and halves; 6, 8 and 6 bidders | 6,579 and twice that | 99.96% outside the 15 s after the rise, and 99.18% inside | |
| 3 of 12 bidders paused for 20 s; 3 killed | 15,789 | 0.011 s and 0.009 s of traffic lost | |

**A second run, of a commit 20 minutes later, missed the first five rows' targets** of 99.5 and 99%: it had 98.92, 98.80, 98.17, 96.74 and 98.65%, with the same balance
and utilization. In the first four, the machine's CPUs waited 26 to 36 s for their host, against 1 to 14 s in the first run. That is the likely cause, but the commits were
not alternated, so a regression is not excluded. Scaling had 99.94% and 99.09%, and the losses cost 0.007 and 0.011 s. No third run was made.

The first seconds of a cold cluster at 70% lose 10 to 60% of their requests, while each bidder's only CPU also compiles. Two clusters of 12 bidders
that shared the machine saturated it, and answered 55 and 60% well, with the first version.

**The simulator's `tunneled` network**, without a pricer, with 8 cells at 62,500 requests/s for 4 s, before and after the first version: 2,178 and 2,200
requests were lost under Zipf demand, and 3,239 and 3,175 in a cascade, which missed 3.6% and 3.5%. So the new clock costs nothing there, and gains nothing:
that rate was below the old limit's threshold. At 30,000 requests/s in one cell, with hops of 2.6 ms, `PricerScenarioTest` has no refusal.

**P5 with 400 serving bidders** (`simulate slices --pricer-work-us 800`, a round trip of 2 ms, 3 s) **is missed**.

| workload | misses without a pricer | with it | worst campaign |
|---|---|---|---|
| Zipf | 0 | 0.0023% | 2.5% |
| A flash crowd | 0 | 0.0019% | 1.7% |
| A cascade | 0 | 0.054% | 13% |
| 100 more bidders, then 100 fewer; 26 s, before the fix for a sudden load | not run | 0.0004% | 2.7% |

I expected slices that are spread over 400 local wallets to be the cause. They are not: bidders funded 79% of the bids against 82%, and the leader's messages were the same.
An offer reaches its gateway later by its queue and its batch, which leaves too little time for an on-demand grant. A cascade on 8 cells missed 4.7%, and nothing with a deadline of
14 ms or a round trip of 0.6 ms. Bounding a batch's work by a fifth of the slack lowered that to 2.0% (`experiments/batch-work-by-slack.patch`). It was not kept,
because it does not meet P5 either, and its smaller batches were not measured on a network where packets are expensive.

## Costs

- Without the timer, batches at a moderate load are smaller. The prototype measured 71 µs of CPU time for a request at half load, against 63.
- A cheap pricer at a high rate gets refusals in the first round trip after it is selected, while each auction is assumed to take 1 ms.
- A bidder that keeps failing still gets a batch about once a second.
- A stall of every bidder of a cell is answered `overload` after about 20 ms, where it was `timeout`.
