Superseded by [routing by measured work](routing-by-measured-work.md).

# Batches between a gateway and its bidders

## Problem

A wake-up costs a bidder 40-60 µs and a sync costs a gateway 100 µs, while a request takes 5 to 15 µs in each. Release 0.1.0
sent one frame per request, and chose a bidder anew in each iteration of its event loop. A cell of 12 bidders at 7,500
requests/s used 211 µs per request, and a gateway on real machines handled 4.0 packets per request.

The studies measured these options before:

| option | result |
|---|---|
| Frames without message objects | Bidder 5.9 to 4.8 µs |
| One active bidder per cell | Bidder 101 µs at 625 requests/s, 19 µs at 7,500 |
| Iterations of 1 ms in place of 0.5 | Gateway 3.2 to 4.2 µs less, p50 1.3 ms more |
| A flush every 64 requests | Bad answers 1.4% to 0.36% |
| io_uring, `O_DIRECT`, pooled bodies, batch prefetching | No gain, or under 0.7 µs |

## Design

- One `AuctionBatch` carries up to 64 requests or 96 KiB, with the outcomes and slice changes. One `ReplyBatch` answers it.
  The bidder parses ranges of the frame. Replies are still small objects: encoding them was under 2% of either profile.
- A batch waits until 1 ms after its oldest request arrived. A request that follows a pause does not wait.
- A heartbeat is a batch without requests. It replaces two message types and the duplicated probe requests, and gives the
  round trip of every idle bidder ten times a second. Slice changes for an idle bidder wait for it.
- Traffic goes to the oldest stream that is within 1 ms of the fastest.

## Each change, with 12 bidders at 7,500 requests/s

One run each, on a machine that other work kept at a load average of 13 to 32. CPU µs per request, without the wallets.

| cumulative change | gateway | bidders | of which the compiler | gateway's packets per request | p50, ms |
|---|---|---|---|---|---|
| Start, with the flat index and the in-place parser | 94 | 86 | 26 | 3.04 | 1.4 |
| Batch messages alone | 102 | 115 | 38 | 2.94 | 2.0 |
| 1 ms batches, heartbeats as batches, one bidder, pacing from 4 requests | 61 | 63 | 25 | 2.38 | 2.8 |
| Two witnesses, the oldest stream, 13 s more warm-up | 57 | 56 | under 13 | 2.59 | 2.7 |

The messages alone gained nothing at this rate; that run had more steal time. At 40,000 requests/s they took two bidders from
17.1 to 15.2 µs.

Staying with the current bidder until another was 1 ms faster failed. Each stall moved the traffic for good, six bidders
served within 8 s, and each compiled the same code. A fixed order returns to the warm bidder.

These settings alternated every 3 s in one cluster with witnesses, on an otherwise idle machine:

| setting | gateway's loop | log writer | bidders' loops | p50, ms |
|---|---|---|---|---|
| 1 ms batches, loop paced at 0.5 ms (kept) | 43.8 | 11.5 | 53.5 | 2.9 |
| Paced at 1 ms | 40.1 | 12.7 | 54.3 | 3.5 |
| Not paced | 51.7 | 14.8 | 56.3 | 2.2 |
| 0.5 ms batches | 50.8 | 21.7 | 76.9 | 2.4 |

At saturation, batches of 2 ms and 128 requests changed the total of 43 to 51 µs by at most 1.5, and the share of bids by
no more than the noise. On 32 real gateways neither the batch interval nor the pacing changed the share of timely answers.

## More bidders made a saturated cluster slower

Four gateways on 8 CPUs, offered 150,000 requests/s, had a goodput of 131,000 with 4 bidders and no witnesses, 83,000 with 8,
and 41,000 with 12 (one run each). The bidders, log writers and wallets share four CPUs there, and saturated them. Three
mistakes made that a collapse:

- A busy bidder's estimate counted its auctions twice, and also counted batches that were only on the network. It always lost
  against an idle bidder's heartbeat, so the traffic went to every bidder, and each ran cold code. Samples now omit the expected
  time of the auctions, and the queue drains at that rate.
- An idle bidder on a saturated host answers heartbeats at once, so 5 to 9% of the requests were hedged. A gateway whose in-flight
  limit is below half its maximum now does not hedge.
- The in-flight limit stopped at 142, which is 7 ms of work for a starved bidder, and 29% of the admitted requests timed out
  there. Timeouts now lower it to 47. Answers that are only late do not, because a slow network causes those too.

One cell with three bidders on two CPUs, offered 30,000 requests/s. The variants alternated every 3 s in this order, so the
later ones had slightly warmer code.

| variant | requests with a bid |
|---|---|
| Neither | 56% |
| No hedges while congested | 72% |
| The lower limit | 81% |
| Both (kept) | 82% |

## The bidder's remaining cost

With restricted traffic, parsing is 22% of a busy bidder's loop, matching 45% and the kernel 14%. Matching waits for cache misses,
18% of the loop in the creative filters. Builds alternated in one JVM, with µs per match:

| cumulative change | deals | open |
|---|---|---|
| None | 3.82 | 2.30 |
| A Bloom filter of the `badv` and `bcat` terms in each creative class | 3.52 | 2.18 |
| No creative filters in a list of up to 8 postings | 3.51 | 2.13 |
| None in any list's first chunk | 3.43 | 2.02 |

The evaluator then takes most of the same misses. A [later form](request-cost.md) of these changes was kept.

## Results against the targets

Commit `76f79bc` with two witnesses, on a 32-core virtual machine with no other work. One run each, and every exercised check of
`verify` passed.

| run | goodput | p50, ms | CPU µs: gateways, bidders, wallets |
|---|---|---|---|
| 12 bidders at 7,500 requests/s, release 0.1.0 | 7,500 | 2.1 | 102, 86, 66 |
| The same, this version | 7,500 | 3.2 | 74, 69, 76 |
| 250,000 deal requests/s for 45 s, 8 gateways and 24 bidders | 157,916 | 6.4 | 37, 25, 5 |
| The same with one winner, for 15 s | 197,032 | 4.5 | 36, 18, 4 |

The cell takes 76% of the time of 0.1.0, and the target is 50%. Both runs at 250,000 requests/s miss 99.9% by far. Their generator
had 11 CPUs, and was itself 370 to 500 ms late at the 99th percentile. No other layout was tried.
