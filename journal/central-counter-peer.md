# The central-counter peer

## Problem

Escrow is worth its complexity only if it beats the usual design, in which bidders debit one central counter for each bid.
A weak peer proves nothing, so this one shares the HTTP server, parser, index and response writer with Saltmarsh.

## Design

- HAProxy balances connections in TCP mode. Bidders are event loops of one JVM, each with its own index.
- One Lua call debits every impression that an event loop has waiting, with one `HINCRBY` each in the common case.
- A campaign with under 64 prices left is sent with runners-up, so that a refusal rarely needs a second round trip.
- The client is Netty's Redis codec on the bidder's own event loop, with no thread handoff.

The peer does less than Saltmarsh: it has no TLS between processes, no deadline, no receipts and no failover. The
replicated peer does more in one respect: it waits for two disks, where Saltmarsh waits for one disk and one memory.

## Tuning

These are smoke runs on two or three CPUs of an overloaded VM (load average 25-75 on 32 cores), not alternated. They
resolve only large effects, and none of them reached saturation.

Without a replica, at 12,000 requests/s, three windows each:

| setting | CPU µs per request | p50, ms |
|---|---|---|
| TCP mode, ZGC, 2 connections per event loop (chosen) | 109-134 | 1.7-2.5 |
| ParallelGC | 120-136 | 1.6-1.8 |
| 1 connection | 125-136 | 2.0-2.3 |
| HTTP mode with `http-reuse always` | 149-154 | 2.5-2.7 |

The first replicated peer was unfairly slow, for two reasons.

1. On an idle Valkey 9.1, a write followed by `WAITAOF 1 1 0` took 1,008 ms (median of 9). With `WAIT 1 0` before it, it
   took 2.9 ms. Apparently the replica answers the first acknowledgement request before its sync, and then reports only
   when asked again or once a second. The peer now sends both commands.
2. A tail of 45-60 ms remained, which resembles a delayed TCP acknowledgement; its cause was not confirmed. More batches
   in flight mostly remove it.

| replicated peer | p50 / p99 / p99.9 ms at 900 requests/s | at 3,600 requests/s |
|---|---|---|
| `WAITAOF` alone, 2 connections | 9.3 / 52 / 476 | 13 / 57 / 226 |
| `WAIT` first, 2 connections | 3.5 / 52 / 55 | 18 / 53 / 57 |
| `WAIT` first, 8 connections (chosen) | 2.7 / 7.3 / 12 | 2.6 / 5.2 / 6.2 |
| `WAIT` first, 32 connections | 6.8 / 17 / 22 | 10 / 22 / 27 |

The peer also has Saltmarsh's rare collections, with a 6 GB heap for four event loops. Pinning each event loop to one of
8 CPUs was tried on an idle machine, with deal traffic. These are the good answers in percent, in two rounds:

| requests/s | peer | peer, pinned (chosen) | Saltmarsh | Saltmarsh, pinned |
|---|---|---|---|---|
| 55,000 | 100; 100 | 100; 100 | 99.98; 100 | 99.79; 99.50 |
| 70,000 | 99.98; 90.05 | 99.96; 99.97 | 99.76; 100 | 99.64; 99.90 |
| 90,000 | 76.59; 80.69 | 99.99; 99.08 | 99.83; 99.60 | 99.56; 99.45 |
| 110,000 | 0; 0 | 0; 0 | 96.61; 77.30 | 93.47; 98.04 |

Pinning raises the peer's rate by about a third, so earlier comparisons flattered Saltmarsh. Saltmarsh gained from it
once [its log writers were pinned too](speed.md#untouched-memory), so the comparison pins every system.

Not tuned: the split of CPUs between HAProxy and bidders, and Valkey's I/O threads.

## Method

- A fresh system for each window would spend most of the time on startup and JIT compilation, so all systems stay up. An
  idle Saltmarsh cluster used 0.3-0.4 cores in a smoke run and an idle peer 0.01, which works against the peer. Every
  window reports this figure, and `--systems` runs a system alone.
- The verifier assumes unspent budgets, so they are restored after each window. The peer's counters are overwritten, and
  Saltmarsh's budgets are raised by their spend, shortly before its next window.
- The bare server first sent a constant response id, which the generator rightly counted as malformed. It now copies the id.
