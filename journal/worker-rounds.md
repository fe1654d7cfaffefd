Superseded by [admission-by-busy-share.md](admission-by-busy-share.md) for when rounds start.

# A worker's CPU time, and rounds

## Problem

A worker took 26 to 32 µs for a request. The aim was 15, from a limit of 8.1 for bare sockets and 5.4 for parsing and matching. **It was missed, and that limit was wrong.**

The virtual machine has no hardware counters, so the figures are scheduler times and timer samples. Unless stated, they come from shared CPUs.

## The limit

`experiments/workers/socket_variants.c` only reads and writes. It ran on one CPU, with 600 connections used in turn at 25,000 requests/s from a client on other CPUs. Two runs each:

| variant | µs per request | requests per round | p50, ms |
|---|---|---|---|
| Wakes for every event, with timestamps | 17.2; 17.1 | 2.2 | 0.2 |
| Rounds of 0.25 ms | 15.8; 15.9 | 9 | 0.4 |
| **Rounds of 0.5 ms** | 15.0; 14.6 | 17 | 0.7 |
| Rounds of 1 ms | 14.1; 13.6 | 31 | 1.2 |
| 0.5 ms, no timestamps | 14.5; 13.4 | 16 | 0.6 |
| 0.5 ms, Reno instead of BBR | 14.7; 13.7 | 16 | 0.6 |
| 0.5 ms, a round's sends in one io_uring call | 14.1; 12.8 | 16 | 0.6 |
| 0.5 ms, its reads too | 14.6; 12.8 | 17 | 0.6 |

At 60,000 requests/s it took 11.1. The earlier 8.1 came from a closed loop in which nobody slept. On loopback, `send` also runs the caller's TCP input and wakes it, which alone is a fifth of these figures.
The rest is flat, and probably cache misses on sockets that another CPU wrote last. **A worker's limit is thus 17 to 19 µs.** io_uring would save about 1 of them, for a second socket layer that many containers forbid.

## The profile

At 20,000 requests/s on each worker, with rounds, of 27 µs:

| part | µs |
|---|---|
| `send` | 11.0 |
| Matching | 4.1 |
| `recvmsg` | 2.3 |
| Parsing | 2.2 |
| epoll, its dispatch, and sleeping | 1.9 |
| Rendering | 1.1 |
| HTTP, connections, clocks, admission and metrics | 4.4 |

## What each change gained

Windows of seconds differed by 10% or more, so one process switched variants every 100 ms, and the figure is the median of 40 to 80 periods
(`experiments/workers/switches.patch`, for commit a7f628bc). Two workers on three CPUs with the cell's thread, at 40,000 to 45,000 requests/s.

| change | workers' CPU time | verdict |
|---|---|---|
| Rounds of 0.5 ms | -4% | Kept |
| Rounds of 1 ms instead | -1% more | Not worth 0.25 ms of mean latency |
| Ranking a round's requests after reading all of them | -3% without rounds, -0.3% with them | Dropped. It also needs its own bound on time |
| A cached token check, and `send` by address | 0 to +2% | Dropped (`prefetch-connections.patch`) |
| Loading the connections' objects in a pass before the reads | -2% | Dropped, as within the noise. The same patch |
| The same for answers and their templates | -0.3% more | Dropped |

On an idle machine with 12 workers at 250,000 requests/s, rounds with the ranking pass took a worker from 36.4 to 32.4 µs, and goodput from 206,000 to 221,000 (three windows each).
With 7 workers on 8 saturated CPUs they changed nothing, because a saturated worker has long rounds anyway.

Rounds cost up to 0.5 ms of latency. They start at two events per interval, and a worker that wakes for the cell's answers reads at once.
The wait is a futex and not epoll, so an arriving packet wakes nobody.

## Low load

A request costs a worker 195 µs at 1,000 requests/s on four workers, 100 at 5,000 and 70 at 10,000, on a busy host. That is under one CPU, and consists of two wake-ups with cold caches.

- Each idle worker used 0.5% of a CPU for the stall detector's ticks. Now only the accepting one and those with connections tick. A shared ticker would also spare those, but would miss a stall of one thread.
- The expiry timer woke a worker again after each answered request. It is now cancelled with the last open request.
- Concentrating a low load on few workers needs connections that move between loops with their TLS and HTTP/2 state. It saves CPU time only while most CPUs are idle, and was not built.

## Wrong guesses

- That system calls evict the matcher's code, so that phases would save 2 µs. The misses seem to be on data, whatever the order.
- That the token check, metrics and allocation were the unattributed rest. No method outside the kernel has over 3%.
