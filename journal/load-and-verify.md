# The load generator and the verifier

The promises must be judged from what callers saw, at 250,000 requests/s from 16 machines, with records small enough to
copy off those machines. All figures here come from 6 cores of a shared 32-core machine at a load average of 35 to 90,
so CPU times are rough, and latencies mean little.

## A workload in which thousands of campaigns win

With independent random targeting and prices, one broad campaign with a high price and a large budget would win nearly
every open auction, and the wallet would see a handful of hot accounts. So narrow targeting pays more: run-of-network
campaigns bid about a quarter of the others' price. House campaigns buy the rest at the floor, which holds the bid share
as small budgets run out. Of 40,000 campaigns, 14,799 won in 600,000 requests. In 10 million, with a short cascade,
22,336 campaigns won, and 99.1% of requests got a bid.

A plain Poisson process makes a request's time depend on all earlier gaps. After 300 s the generators would be about
140 ms apart (calculated), and a 5 USD flash crowd lasts 20 ms. Arrivals are therefore conditioned on an exact count in
each second, and a request's index determines its phase.

## The record

| option | bytes per request | |
|---|---|---|
| Store requests | about 1,000 before compression | Not needed: they are a function of the seed. |
| The winner's rank among eligible campaigns | not built | Puts a matcher in the generator, and cannot express a wrong answer. |
| The bid's rank among recent bids on the same placement | 1.49 | Chosen. |

The 1.49 bytes are for one of 16 generators over 201 s of a synthetic run at 250,000 requests/s, with log-normal
latencies around 6 ms: latency 0.66, outcome and rank 0.33, first sight of a bid 0.34, exact histograms 0.12, sampled bid
ids 0.03, gateways 0.01. Generator 0 also stores 100 KB for each poll of all campaigns, and comes to 2.81. Short runs
cost more: 3.3 bytes for 600,000 requests on a real cluster. All bid ids would take 8 bytes a request, so 1 in 251 is
kept, selected by its own hash; a node that reuses ids after a restart repeats thousands.

## The generator's own cost

Against a C server with a fixed answer, at 120,000 to 130,000 requests/s with 4 cores for the generator:

- **Wrong guess: a warm-up of 4 s is enough.** C2 had used 12 s of CPU and was still running 4 s into the run, and the
  median latency was hundreds of milliseconds for the first 7 s. ZGC had also grown the heap to 2.7 GB of untouched
  pages. Now the warm-up runs until the compiler is idle, and the heap is touched in advance and has a soft limit. With
  both (not measured separately), the first second had a median of 0.2 ms.
- A request then cost 24.7 µs: about 12 in the kernel, 7.5 in the senders, 1.6 in the recorder and 1.2 in the collector.
  A guide table for Zipf draws and shared `Bid` objects, together, gave 21.8 µs. That was one run, and a saturated one,
  since other processes took part of the cores, so the gain is not established.
- No run at this rate was clean from start to end. The best had seconds with a p99 of 1 to 4 ms, and others at 200 ms.
  The summary prints the generator's own lateness so that such runs can be recognised.

The first failover rule moved nothing when no gateway was healthy. With one gateway dead and the others cut off, 5,056
requests were never sent, although the cut-off gateways still answered. They now get that traffic.

## Judging P3

A dead bidder's slice returns to its cell and still shows as leased, so reports cannot show it. Stranded money is
visible only when a campaign has nothing else left. The first report gave one figure, the time until a campaign was
spent to the end after the fault. It read 13.8 s for a bidder whose loss cost no bid, because no campaign had been near
its end. The report now gives a lower bound too: the last time that money was seen to be unspendable.

## Strict misses have a floor

A synthetic history with one exact counter, funded in request order and with independent latencies (median 6 ms, p99
17 ms), showed **965,224 misses** in a run with a cascade of 1,250,000 requests. A cascade campaign lasts about 3 ms at
250,000 requests/s, so a runner-up's bid often arrives before the bids that exhausted the campaign above it. Reading the
remainder 17 ms later left 5,037. Real latencies are correlated, so the real floor may differ. The strict count stays the
default, because a delay also hides every real refusal shorter than itself. Only a simulator, which knows when each bid
was funded, gives the exact figure for such a cascade.

## The verifier's cost

Ten million requests with that cascade took 251 s of CPU (under a profiler). Each request was matched against the
hundreds of campaigns that had run out earlier in its second. Testing depletion first, and skipping the search of the
spend series for campaigns that never near their budget, gave 136 s of CPU and 32 s of wall time, with the same count of
misses. 75 million requests have not been run: two attempts to synthesise such a history timed out.
