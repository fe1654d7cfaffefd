# Workers in front of one cell

## Problem

In 0.3.0 one event loop read, wrote and kept the money, and a request took 54 to 78 µs of CPU time against a roofline of 16 to 18. Much of
that was per batch and per cell, so more gateways on one machine did not help. With an embedded bidder, that loop would
also parse and match.

Figures come from `experiments/workers/measure.py`: one gateway, three bidders and three replicas, 40,000 campaigns, mixed traffic.
Unless stated, **they are single windows of 2 to 3 s on 4 or 5 shared CPUs**, where repeats differ by 10 to 20%.

## Delivery

The cell's thread no longer writes, so it cannot know at once whether a bid has left.

| option | verdict |
|---|---|
| Record `sent`, then hand over | Charges bids that are blocked, late or too large |
| A delivery that the cell can revoke with a compare-and-set | Puts threads into the simulated protocol, and a claimed delivery must still be awaited |
| The worker returns each blocked bid, and the cell offers it again | A round trip for each request of a pipeline |
| **A permission that expires, and a result** | Chosen. The cell's checks are at most 10 ms old at the write, whatever the deadline |

Only the last was built. Three things had to follow it:

- A report confirms the catalog version of the oldest delivery in flight, or a pause could be acknowledged before a write.
- A report's barrier covers a bid from its handover, not from its outcome, or `as_of` could pass a bid that a caller has.
- The simulator's seed 104 found a request that was never answered: its delivery expired after its lease had closed, and a closed lease is not polled.

The cost is a longer window between a write and its outcome, in which a crash presumes the bid: one handover, up to 1 ms under load.

## Ranking

Workers search the shared index under a permit that the cell renews, and that expires after 100 ms. They list runners-up only if the
embedded bidder's slice, which they read without a lock, cannot pay the winner. If other requests have spent it meanwhile, the cell's thread matches again.
A no-match goes through the cell only when the sampler for `explain` is due, so that its sample stays unbiased.

The eager `tmax` scan took 3 µs. A ranked request needs none. Scanning other requests only when their bidder is late would answer a `tmax` of 1 to 3 ms late,
so a text search for the name now decides whether the JSON scan runs.

## How many workers

Goodput in thousands a second on 8 CPUs, with 4,000 connections in turn. Two clusters ran at once on a contended host, on which a request took
about twice the usual CPU time, so compare only within the table.

| workers | offered 140 | 180 | 220 | the workers' µs per request at 50 |
|---|---|---|---|---|
| 5 | 61 | 39 | 2 | 55 |
| 6 | 72 | 52 | 14 | 57 |
| **7** | 75 | 67 | 47 | 61 |
| 8 | 71 | 69 | 62 | 63 |

The first choice, two thirds of the CPUs, was wrong: in overload the other threads have little to do, and their CPUs were idle. With 8, 14 to 18% of the requests timed
out, against 10 to 14% with 7. The cap of 12 is an estimate of what one cell's thread can serve, and was not measured.

## The cell's collection interval

Each batch costs the cell, the log's writer and three witnesses 200 to 300 µs together. A busy gateway's cell therefore collects the workers' batches at twice
their mean queue delay, and at most every millisecond. At 70,000 requests/s:

| interval | cell's thread, µs | witnesses | writer | p50, ms |
|---|---|---|---|---|
| None | 8.5 | 4.7 | 2.3 | 1.6 |
| **Twice the delay, up to 1 ms** | 7.4 | 4.3 | 2.0 | 2.1 |
| Four times, up to 1.5 ms | 5.9 | 2.8 | 1.4 | 2.0 |

At saturation, goodput did not differ beyond the noise, and an interval added timeouts. On a real network it added to the router's hold. So it shrinks to 0 as requests time out.

## Smaller changes

| change | result |
|---|---|
| Compare an HTTP head with the last four, in constant time | Decoding a head took 4.3% of a worker, and now 2.9%, most of which is the token check and the exchange's allocation |
| Scan for cutoffs instead of two priority queues | Timers fell from 4.0 to 2.3% of the cell's thread |
| Prefetch rankings, slices and accounts (`experiments/workers/prefetch.patch`) | 6.5 and 6.7 µs against 6.7 and 6.7. The misses only moved. Not kept |
| A time slice of 2 ms for workers, so that the cell's thread preempts them | No better in four pairs of windows. Not kept |

## Where the time goes

At saturation a worker takes 24 to 26 µs: `send` 7 (on loopback it includes the caller's receive path and wake-up), matching 5.5, parsing 3.5, `recvmsg` 2, epoll 2,
HTTP 1.5 and rendering 1. The cell's thread takes 4.5 to 6.5 µs, about half of it per batch, **which misses the aim of 2**. Its largest items are the TLS writes to three witnesses (a fifth) and its wake-ups.

With one repeated body from `h2load`, a worker took 14.5 µs over HTTP/1.1, 12.7 over HTTP/2 with 25 streams on each connection, and 27 with one stream on each. TLS was 15% of a worker's samples.
