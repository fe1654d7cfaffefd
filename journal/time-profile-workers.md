# Where the time goes with workers and an embedded bidder

The stages and the cell's thread have since changed: see [request-stages.md](request-stages.md) and [cell-thread.md](cell-thread.md).

This repeats [time-profile.md](time-profile.md) after the change of the data path. The fleet's part is in [embedded-fleet.md](embedded-fleet.md).

## CPU time

One gateway, three bidders and three replicas on 8 CPUs of a 32-CPU machine, mixed traffic, from `experiments/thread-costs/measure.py`. Each column is one unverified
window of 8 or 9 s. A cell has µs of CPU time per offered request, and then the wait in a run queue.

| threads | 110,000/s, 5 workers (592c95e3), 97% good | 160,000/s, 7 workers (82e54dc4), contended host, 54% good | limit |
|---|---|---|---|
| Workers | 32.0; 3.8 | 25.9; 12.4 | 13.5: bare sockets 8.1, parsing and matching 5.4 |
| The cell's thread | 6.5; 0.6 | 3.8; 1.7 | |
| The log's writer | 1.3; 1.3 | 0.7; 1.0 | 0.5: a sync takes 92 µs of CPU time, and 0.29 ms |
| Three witnesses | 2.6; 1.4 | 1.6; 1.0 | |
| Backups, compression and rollups, on all nodes | 2.6; 1.7 | 2.2; 1.8 | |
| Raft's threads | 3.4; 3.8 | 2.3; 2.9 | |
| The wallets' loops | 2.4; 0.6 | 1.0; 0.5 | |
| The wallets' compilers and other threads | 2.5; 1.8 | 2.5; 2.0 | |
| **Total** | **54** | **41** | **14** |

A worker's time, from a profile of the first column: `send` 8.5, matching 5.0, parsing 3.8, `recvmsg` 2.6, epoll 2.5, HTTP 1.5, rendering 1 and sleeping 1.
Parsing and matching have since fallen by a third ([auction-cost.md](auction-cost.md)). A request's stages were not traced again.

## What stands in the way, in order

1. **The peak comes before the CPUs are full.** At 150,000 to 180,000 requests/s the nodes use 6.3 to 7.3 of 8 CPUs, and already refuse or time out. The median is 4 to 7 ms,
   although a sync takes 0.3. The workers' waits, the cell's collection interval and the router's hold add up; which dominates was not measured.
2. **One cell's thread.** At 4 to 6.5 µs a request it is full at 150,000 to 250,000 requests/s. That fits the 52% on a whole machine, but was not measured there.
3. **Wake-ups.** The bid server alone, with a constant answer on eight loops, takes 18 to 24 µs against 8 for bare sockets that never sleep.
4. **The wallet's fixed cost,** about 0.9 CPU for one cell, with some 35 commits a second and the load generator's reads. It has since [fallen by about 30%](background-cpu.md).

## JVM options

At 110,000 requests/s on commit 592c95e3, one window each. The collectors other than ZGC had huge pages and a touched heap.

| gateway | good/s | workers, µs | longest safepoint, ms |
|---|---|---|---|
| **ZGC, reduced inlining** | 107,200 | 32.0 | 3.9 |
| ZGC, default inlining | 106,000 | 32.2 | 0.6 |
| Parallel, default inlining | 102,900 | 30.3 | 12.5 |
| Generational Shenandoah, default inlining | 98,500 | 32.1 | 4.6 |
| G1, default inlining | 82,800 | 27.7, with 12% refused | 12.9 |

**Nothing changed.** The expected gains from inlining and huge pages did not show beyond the noise, and default inlining took the compiler longer. These windows
are short and below the peak, so a few percent would not show.

## Not built

Compressing receipts once for all copies would save an estimated 0.7 µs, and changes the format of open segments. Tracking time ranges while appending would save 0.1 µs for
each copy. A bid's outcome still waits for the next batch ([outcome-delay.md](outcome-delay.md)).
