# Where a bid waits

## Problem

On 8 CPUs the median answer took 4 to 7 ms near the peak, although a sync takes 0.3 ms, and about 1% timed out well below the peak
([time-profile-workers.md](time-profile-workers.md)). Nobody had traced a request.

`experiments/request-stages/trace.patch` stamps one request in 16 at ten points, and `stages.py` prints percentiles. The load is `experiments/workers/measure.py`.
**Each figure is one window of 2 to 4 s.** Near the peak, two equal windows differ by up to 10 points of good share.

## The stages before

Mean and p99 in µs, on commit a7f628bc, with the cluster on 6 shared CPUs.

| stage | 50,000/s, 95% good | 80,000/s, 55% good |
|---|---|---|
| Until read and matched | 330; 2,700 | 590; 2,500 |
| Until the worker's iteration ends | 60; 700 | 200; 2,200 |
| The cell's collection interval | 420; 2,600 | 690; 3,600 |
| The router's hold, and funding | 490; 2,100 | 860; 3,500 |
| Writes to three witnesses, then the sync | 750; 3,600 | 1,820; 6,500 |
| Witnesses, after the sync | 10; 180 | 20; 350 |
| The next batch's auctions, before the answers leave | 310; 1,400 | 560; 2,600 |
| Until the worker runs | 450; 3,000 | 1,230; 6,700 |
| Rendering and writing | 150; 1,000 | 240; 1,800 |
| **Total** | **2,980; 9,900** | **6,210; 13,700** |

No stage dominates, and **the stalls are not periodic**: they hit every stage in turn, and last 4 to 6 ms, which is one scheduler tick.

## The stalls are waits for a CPU

`waits.py` attributes each run-queue wait from `perf`'s `sched_switch` events. On an idle machine with 8 CPUs at 150,000 requests/s, in 2 s:

| waiting thread | waits over 1.5 ms | the CPU was held by, in ms | other CPUs idle meanwhile, ms |
|---|---|---|---|
| Workers | 240 | Another worker 462, compilers 108, the cell's thread 22, the wallets' loops 18, the collector 9 | 542 |
| The cell's thread | 50 | A worker 75, compilers 15 | 119 |
| The log's writer | 5 | Compilers 10, a worker 4 | 17 |

The kernel queues a woken thread behind a running one while another CPU idles. The CPUs were 88% busy, so the peak is closer to full CPUs than it had seemed.
**Wrong guesses:** segment rolls, sweeps and the collector. Scheduling variants, as the good share of single windows:

| variant | 150,000/s | 180,000/s |
|---|---|---|
| None | 64 to 66 and 82 to 95, in two clusters | 69, 72, 66 |
| A CPU for each worker and for the cell's thread | 56; 86 | 72 |
| Only the workers pinned | 70; 75 | 57 |
| Workers kept off the CPU of the cell's thread | 86; 88 | |
| Workers at nice 5 with a 3 ms slice | 80; 88 | 78 |
| Workers as `SCHED_BATCH` with a 3 ms slice | | 87 |

Keeping workers off one CPU helped in both clusters. `SCHED_BATCH` has one good window and was not pursued.

`cluster up` starts each node in its own session. With `sched_autogroup_enabled`, a wallet then weighs as much as all of a gateway's threads together, and nice values do not
count between nodes. The second cluster of the first column ran in one session, but a third with separate sessions had 84 to 86%, so no gain is shown.

## Waits that were removed

| change | stage, in µs at about 50,000/s on the shared CPUs |
|---|---|
| The collection interval alone forms the embedded bidder's batches. The router holds one for at most 0.4 ms, which is less than the interval | The hold: 490 to 210, which is now the funding itself |
| Stored bids go to their workers before the next collection | 310 to 80 |
| The sync is requested before the writes to the witnesses | About 130 by the profile; not visible in the noise |

The first differs from the rule that a batch leaves when its predecessor is stored. Two clocks in series made some requests miss a whole cycle. Standalone bidders keep that rule.
Removing the hold altogether was simpler, but the simulator then sent every request to the witnesses by itself, unlike the product.

## A fallback that never ended

At 250,000 requests/s on 24 CPUs only 10 to 13% were good, and requests spent 4 ms between the cell and their receipts. Pinning threads in the same run raised that to 87%.
The explanation, from reading the router: the cost of a fallback to standalone bidders followed the embedded bidder's utilization, so it fell from 7 to 2 ms once the traffic had moved.
The three saturated bidders were also the witnesses, which kept the embedded bidder's estimate high. The cost now counts the load that has moved.
The state did not return in later runs. No test reproduces it.
