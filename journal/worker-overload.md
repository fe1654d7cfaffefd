Superseded by [overload-backlog.md](overload-backlog.md) for when the newest socket is read, and when a refusal is written.

# Cheaper refusals, and no collapse

## Problem

With [admission in the workers](worker-admission.md), goodput fell to nearly nothing once refusals filled the workers. On 8 CPUs of an idle machine, 2,000 of 300,000 requests/s were good, which is twice the peak.
Half of the requests had expired in their sockets, and a refusal took 18 to 20 µs.

Unless stated, figures are from `experiments/workers/measure.py` on shared CPUs, where windows differ by a factor of two.

## What is possible

If `C` is the CPU time in a second, `P` the peak goodput and `b` the time of a bare read and write, then at an offered rate `R` the possible goodput is `(C − R b) / (C / P − b)`.
`experiments/workers/measure_targets.py` measures `b` at that rate on the same CPUs.

## Changes

**A refusal leaves at once if its connection was idle.** The delay of 6 ms slows only a caller that waits for the answer. It made the write find a cold socket, and needed a scan for `tmax`.
With every request refused and the variants alternating every 100 ms, a refusal took 14.3 µs instead of 16.8, against about 11 for bare sockets. The kernel has 77% of it. A request that follows its
connection's last response within 1 ms is still delayed, so a pool that reuses its newest connection gains nothing. A bound on the delayed refusals would have served that pool, but not a closed loop of over a thousand connections.

**One read in eight takes the newest socket.** That request is in time however long the queue is, and the others wait a seventh longer. It cannot help an open-loop client that has run out of connections
and measures from the intended send time.

**Workers no longer forward to standalone bidders.** A saturated worker forwarded every request that had waited 1 ms, which in overload is all of them. That saves it a parse and a match, but adds the `tmax` scan and work for the cell's thread and the bidders.

Goodput in thousands a second with all nodes on 4 CPUs, whose peak is about 55,000, on 2,000 connections. Each row adds to the one above:

| variant | offered 110,000 | 160,000 | `wrk` |
|---|---|---|---|
| Before | 26; 44; 55 | 3; 1; 25 | 58; 28; 55 |
| Refusals at once | 40; 37; 43 | 37; 9; 11 | 44; 48; 35 |
| The newest socket | 45; 5; 9 | 17; 28; 9 | 45; 56; 54 |
| **No forwarding** | 60; 56; 43 | 25; 52; 20 | 62; 60; 51 |

Forwarding did not gain with the bidders on other CPUs either: 1, 31, 54, 72, 58 and 42 of 85,000, against 46, 16, 58, 72, 69 and 77 without it. A gateway with a single loop still forwards, which was not measured again.

## The admission limit

Least limits of 3.5 and 5 ms instead of 2, and a quarter of the mean wait's weight, were within the noise in seven windows each.

## Result

One run of `measure_targets.py` with all nodes on 8 CPUs of an idle machine, and 4,000 connections in turn. Goodput is in thousands a second, for each window.

| case | goodput | p99, ms | workers; all nodes, µs per answer |
|---|---|---|---|
| The best step of the sweep, offered 176,000 | 121; 119; 126 | 13 | 34; 43 |
| Twice that peak | 80; 98; 77, of a possible 80 (`b` = 16.9 µs) | 19 | 27; 33 |
| Three times | **3; 2; 2**, of a possible 52 (`b` = 14.6 µs) | **264** | 21; 24 |
| `h2load`, one body, HTTP/1.1 | 212; 215 | | 22; 29 |
| HTTP/2, 16 streams on each connection | 243; 272 | | 17; 24 |
| HTTP/2, one stream | 138; 135 | | 39; 48 |
| `wrk`, 800 connections | | 12 | 34; 49 |
| The same with HTTPS | | 16 | 39; 52 |

**Three times the peak still collapses for an open-loop client.** The workers need 7.6 CPUs and have 7, so the client runs out of connections, and every request is late before it is sent. The bids for the newest
sockets add to that deficit. A closed loop of 4,000 connections kept getting bids, with a p99 of 25 ms.

The sweep understated the peak, probably because the compilers were still busy: later, 130,000 of 133,000 were good, with or without [placement](worker-placement.md).
`wrk`'s rates are omitted, because they implied more than 8 CPUs. Its threads ran while later ones loaded their requests, before its clock started. `replay.lua` now loads them lazily, but the `wrk` rates above and in older entries are too high.
