# Why three times the peak collapses

## Problem

With an open-loop client on 4,000 connections, [three times the peak](worker-overload.md#result) left 3,000 good answers a second of a possible 52,000.
Such a client queues its requests once every connection is in use. From then on, every request is late until the gateway answers faster than requests arrive.
So a collapse means that the workers' rate of refusals is below the offered rate. **The target of 90% is still missed.**

## Causes

1. **The reads of the newest socket.** Those requests were always admitted, so an eighth of all requests got an auction even when refusals alone filled the workers.
   Now a worker reads in order, and refuses everything, until its backlog has lasted 0.5 s. A caller with a fixed pool of connections gets no bid for that long.
2. **Writes between reads.** A no-bid is now written when the worker's round of reads ends. See below.
3. **The client's wake-ups.** On loopback, the server's `send` wakes the client's thread. That was 20% of a worker's samples, at the peak and in overload, and is **the largest item of
   its profile**. A caller on another machine costs no such time. With `CLIENT_ROUND_MICROS=100`, `client.c` polls every 0.1 ms instead of sleeping in epoll.
4. **Too few connections,** in the collapse of 1,000 connections at 190,000 requests/s. They allow a mean latency of 5.3 ms, and a bid takes about 5 at the peak. The gateway sees
   a closed loop that it serves in time. Refusing more would help that client, and [halve the bids](worker-admission.md#the-limit) of a real closed loop, so nothing was changed. This is by calculation.

The client's threads were at most 81% busy.

## The first change

`experiments/workers/measure_overload.py` on a 32-vCPU AMD EPYC machine, with all nodes on 8 CPUs, 12 client threads and 4,000 connections. Commit 7f9bacbf and "Clear a backlog with refusals before reading the newest sockets" alternated three times.
The later one also has [admission by busy share](admission-by-busy-share.md), and lacks the second change. Goodput is in thousands a second, for each run, and unverified. The host was contended in the first two rounds.

| offered | before | after | after, with a polling client | possible with that client |
|---|---|---|---|---|
| 140,000 | 127; 88; 87 | 105; 74; 122 | 136; 122; 139 | |
| 170,000 | 67; 86; 98 | 83; 71; 122 | 153; 162; 160 | |
| 200,000 | 73; 50; 85 | 47; 56; 119 | 115; 104; 143 | |
| 300,000 | 4; 3; 2 | 6; 37; 9 | 68; 97; 130 | 104; 115; 117 |
| 375,000 | 0; 2; 4 | 1; 1; 3 | 44; 26; 75 | 78; 89; 93 |
| 450,000 | 0; 2; 0 | 1; 0; 1 | **1; 0; 10** | 53; 63; 70 |
| `wrk`, a closed loop | 28; 33; 34 | 27; 33; 29 | | |

- With the polling client, 1.9 times the peak reached 65, 84 and 111% of the possible goodput, and 2.3 times 56, 29 and 81%. p99 was 13 to 26 ms. **At 2.8 times it collapsed,** with a p99 of 130 to 640 ms.
- With the sleeping client, 300,000 requests/s collapsed in two runs of three. That is 2.5 to 4 times the peak of those runs.
- The polling client ran later in each run, when the compilers were less busy, so its peak overstates the cost of the wake-ups. The old commit was not measured with it.
- The possible goodput assumes 8 CPUs for refusals at the bare cost of 12 to 13 µs. The workers have 7, because wallets and witnesses use the eighth, and an answer took them 16 to 20 µs in the collapse.

## Writes in a row

One gateway switched variants every 67 ms, with all nodes on 3 shared CPUs. The figure is the number of answers relative to the old behavior, in about 17 s
(`experiments/workers/deferred-refusals.patch`, for the commit above, has the first and third rows' method).

| variant | open loop beyond the collapse | `wrk` at the peak |
|---|---|---|
| **No-bids are written when the round ends** | 1.09, and 1.10 in a second run | 1.03 |
| Bids too | 1.14 | 1.05 |
| Rounds of 1 ms instead of 0.3 | 1.01 | |
| The old behavior again, as a control | 1.04 | 1.02 |

Bids still leave at once. Their gain is within the noise, and up to 31 writes would come between the check of a bid's deadline and its own write.

## What did not help

- **The rest of a refusal is flat.** The kernel has 78% of it, and no Java method over 1.2%.
- **Longer time slices for workers** (`experiments/workers/compare_scheduling.py`). At 130,000 requests/s on 5 shared CPUs, the medians of 12 alternating windows were 123,000 with 0.7 ms,
  120,000 with 3 ms, and 127,000 with `SCHED_BATCH` too. Single windows ranged from 80,000 to 130,000.
- **HTTP/2 with one stream** had 62 to 68% of the rate of HTTP/1.1, at 28 µs against 15 to 16. The difference is Netty's codec and channel pipeline, spread over dozens of methods of under 1.5% each.
  Reaching 80% needs a frame decoder and writer of our own, which was not built.
