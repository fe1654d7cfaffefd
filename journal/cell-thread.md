# The cell's thread handles batches

## Problem

One gateway could not pass about 230,000 requests/s on any machine. Its cell's thread was then 98% busy, at about 4 µs a request.

A profile showed cache misses rather than instructions. A request's ranking is about eight cache lines that a worker wrote on another CPU. The cell's thread then allocated
about 20 objects for it, and visited them again at the sync, the acknowledgement, the handover, the outcome and the report.

## Results

`experiments/workers/measure.py` on an idle 32-CPU machine, with the cluster on 24. Each cell is one window of 2 to 4 s.

| build | 250,000/s: good; p50; the thread's µs per request | 400,000/s: good answers a second |
|---|---|---|
| Before (b5f2bcaf) | 89, 86%; 5.9, 5.6 ms; 3.9 | 162,000 |
| Step 1 | 96, 99%; 3.4, 3.2 ms; 3.8 | 266,000 |
| Steps 2 and 3, on a RAM disk | 96, 99%; 2.7 ms; 2.5, 2.4 | |
| Steps 2 and 3, with 20 workers instead of 12 | 96, 94%; 2.8, 2.5 ms; 3.0 | 343,000, at 2.0 µs |

The first two rows alternated on one machine. The others ran later, and their workers also read in rounds on their own CPUs. The thread makes smaller batches when it has time, so
its cost per request falls with the rate. Offered 500,000/s, it was 77% busy and 350,000 were good. **The aims of 1.5 µs and 500,000/s are missed.**

`bin/benchmark --rate 250000` on the whole machine was valid and 98.3% good, against 52% before, with a p99 of 9.6 ms (one run of 10 s). **That misses 99.9% and 5 ms.**
The sync's p99 was 4.4 ms, and 1.7 ms on a RAM disk, so the disk that the log shares with its backups is the largest part of the tail. On 8 CPUs the thread fell from 4.3 to 2.6 µs at 150,000/s.
Goodput there did not rise: 118,000 in two windows, against 96,000 to 143,000 earlier. The thread's wait for a CPU rose from 1.6 to 2.4 µs, which was not explained.

## Step 1: fewer misses on the same objects

| change | share of the thread's samples before; after, on shared CPUs |
|---|---|
| Load a batch's rankings, slices and accounts in short loops, whose misses overlap | The first reads of them: 13%; the loops and what remains: 9% |
| One clock reading for an event, not five for a request | 3.6%; 0.8% |
| Compare a bid's catalog entry by reference, instead of reading its revision | 3%; 0 |
| Write nothing to a delivery that a worker has read | 3.2%; 1.2% |

An earlier attempt at prefetching had gained nothing ([workers.md](workers.md)). This one did, but the misses partly moved again, and the thread stayed over 90% busy.

## Step 2: no object for a request

A worker fills a `RankedBatch`: one array of numbers, and one with the bytes of each offer and receipt. The cell's thread debits each winner, and copies those bytes behind a
sequence number. It checks the sync, the witnesses and the lease once for the batch, and only the revision for each bid. The worker creates the objects for rendering, from its own cache.

The embedded bidder is no longer booked twice. The cell pays from its own slice, and the bidder only retains and publishes the offer. Its slice remains as the workers' hint that a winner needs no
runners-up, and is now rarely written. The cell takes from it only when nothing else is left.

| option for a batch that is late or fails a check | verdict |
|---|---|
| Voids, retries and timeouts on arrays too | A second copy of every safety rule |
| **Split it into ordinary requests, at the stage that it has reached** | Chosen. The batch path only proceeds or gives up |

**Costs.** There are two paths to a delivery, so a new check must be added to both. A stall that splits batches raises the thread's load while it recovers, and the warm-up does not
run that code. One blocked response delays the outcomes of its batch by up to 10 ms. Requests with several impressions, a short `tmax` or runners-up, and all under quorum durability, cost what they did after step 1.

**The first 2,000 fault seeds passed and proved nothing.** Six mutations of the new path survived, because at the seeds' low rates nearly every request was due for sampling or listed runners-up.
Simulated workers now batch those too. Seeds catch four of the mutations, and `BatchScenarioTest` the three about pauses.

## Step 3: one entry for each campaign in a report

A report listed each bid, which is 20,000 entries at 250,000 requests/s. Their renewals were 3 to 4% of the thread's samples, in one step for each report. Batches' spend is now summed by campaign,
and the accounts are prefetched. A pool renews all of a sum or none. This step was not measured by itself.

## Cascades

At 110,000 requests/s on 8 CPUs, a cascade left 63 to 82% of requests with a bid, and missed 1.3% of impressions, which violates P5. The code before step 2 was not run at that rate.
A batch does not spend the embedded bidder's slice, so workers listed no runners-up until the cell's last prices, and the cell could not refill them in advance. A burst for a campaign of which the cell holds
under 8,192 prices now takes the ordinary path. At 45,000/s on shared CPUs, one run each, that changed the misses from 0.011 to 0.009% and the `budget` no-bids from 15 to 0. Both runs violate P5 for
their worst campaign, at 16%, and so did one before step 2. The run at 110,000/s was not repeated.

## What remains

Most of the thread's time is now per batch: three TLS writes to witnesses (a fifth to a quarter), their acknowledgements, and waking the log's writer and the workers.
Moving the writes to another thread would add a wake-up to each batch, and was not built. The witnesses' and the writer's code is unchanged, since their cost is per batch too
([cheap-witnesses.md](cheap-witnesses.md)): at 150,000 requests/s on 8 CPUs, all three witnesses took 1.4 µs a request and the writer 0.6.
