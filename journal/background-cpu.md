# The CPU time of the wallet and of the receipts' background work

## Problem

With one gateway on 8 CPUs at 110,000 requests/s, three replicas and the receipts' background work took 10.9 of 54 µs a request ([time-profile-workers.md](time-profile-workers.md)).
The target was a third of that. **It is missed.**

A profile of each thread at 18,000 to 25,000 requests/s, on four CPUs of a busy machine, gave 670 to 690 ms/s for the three replicas, almost whatever the rate.
No thread spins, and entries are small: 60 KB/s. **The cost is the number of wake-ups,** each of which takes 30 to 150 µs, mostly in Java code with cold caches.
The replicas made 42 read barriers a second, which is more than their 35 commits, and 40 heartbeats.

## Changes

The figures are ms of CPU time per second, over all replicas, from single windows on shared CPUs. They vary by about 10%.

| change | by itself |
|---|---|
| One barrier every 250 ms renews the token lease and dates the reports. The latter had its own, every 100 ms | 12 barriers a second instead of 42. The threads that serve only them fell from about 45 to 18; the share of Raft's I/O threads is in the next row |
| The log storage caches its last entry. JRaft decoded it from RocksDB for each request, to get its term | 15% of a follower's I/O thread became 3%. With the row above, those threads fell from 123 to 103 |
| One thread polls the ledger for the leader's three copying tasks | 13 became 6, and the loop wakes 40 times a second less |
| Backups every 100 ms instead of 40, with up to 900 KB under one sync instead of 128 KB | Two backups and the gateway fell from 68 to 45 |
| A lone cell's small slice is urgent only below three eighths. Its balance served recalls for other cells | 14 reports a second instead of 30, and about 600 became 485 |
| The leader steers its clock every 100 ms instead of every tick | It was 10% of the loop |
| Snapshots and scrubbing run at nice 10, like compression | No CPU time, and no effect was measured |

**Together, 609 became 497 ms/s** in consecutive windows of 30 s at 20,000 requests/s. An idle timer's wake-up cost a quarter more in the second figure's window, so the gain may be larger. The generator
lagged in both, so they say nothing about goodput. 

On 8 CPUs of an idle 32-core machine at 110,000 requests/s, one pair of 16 s windows of `experiments/thread-costs/measure.py` gave **12.5 and 8.5 µs a request**.
The later version also has other changes of the data path, so its goodput of 108,300/s against 104,400 is not due to these alone.

| µs a request | Raft | receipts | loops | compilers | other threads and collectors |
|---|---|---|---|---|---|
| a7f628bc | 3.6 | 4.0 | 1.6 | 1.8 | 1.5 |
| 2aa7ca86 | 2.0 | 2.6 | 1.1 | 1.7 | 1.1 |

`experiments/receipt-sync/LogThroughput.java` isolates the part that grows with the rate: 130,000 bids/s for 28 s, with two backups. Seconds of CPU time, in one profile each:

| threads | before | after | change |
|---|---|---|---|
| Backups: shipping, TLS and storing | 4.5 | 3.2 | Larger batches |
| Sealing three copies, which parses each for its time range | 1.4 | about 1.2 | Integers are decoded without a branch on their length |
| Compressing three copies | 4.8 | 4.8 | A sync for each 512 KiB instead of each frame: syncs fell from 0.68 to 0.19, and more of the backlog was compressed |

## Costs

- Witnesses retain an offer up to 60 ms longer, and a stream's close waits as much longer for its backups.
- A silent cell's reports can count as stale up to 500 ms early, instead of 200.
- A backup must store 900 KB within its timeout of 1 s when it catches up.
- A lone cell learns of an edit or a recall with a report every 80 ms more often than with one every 25. In the simulator (`tunneled`, one cell, 100,000 requests/s, one seed), the worst campaign
  of `flash_5` missed 17% instead of 15%, and that of `moving_crowd` 40% instead of 62%. `zipf` and `floors` had no miss.

## Tried, or considered

| option | finding |
|---|---|
| Only the first-tier compiler, for wallets | 554 ms/s against 608. It saves the compiler's 100, and slows the rest. It would also lower the ceiling |
| Lower thresholds for the optimizing compiler | 566 against 608, within the noise. The compiler does not finish sooner. It halves by itself within 100 s |
| Raft's responses on its I/O thread | Not built. It saves about 130 wake-ups a second, but that thread would then read the log and store terms, so a stalled disk would stop it |
| Three heartbeats in an election timeout instead of five | Not built. About 10 ms/s, for 33 ms less tolerance of a leader's stall |
| `SCHED_IDLE` for background threads | Not built. A starved thread delays safepoints, and holds a segment's lock |
| Compressing once, in the shipper | Not built. By the profile it saves 0.8 µs a bid. It needs compressed open segments with their recovery, and puts compression in the path of backups |
| A slower sweep of the campaigns | Not built. About 10 ms/s, but pools and shares would follow changes later |

## What remains

A follower's I/O thread takes 26 ms/s for about 65 messages, and the leader's loop 60 ms/s, half of it in its 100 ticks. Compilers take 80 in the first minute, and the load generator's reads 45.
A third of the original needs fewer messages than JRaft sends: heartbeats that entries replace, and barriers that share a commit.
