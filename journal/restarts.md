# Restarts under load

## Problem

In the [independent check of eebc763](fault-testing.md#independent-check-of-eebc763), a rolling restart had 5.2% timeouts
against 2.1%, and 6 `overload` answers. Cutting off a bidder machine gave 143 more.

Split by gateway and second, that record shows one gateway timing out before the restart began, and another after it had
ended. The 6 answers followed a 95 ms stall of their gateway, which made its bidders look 5 deadlines behind.

## Runs

Shared 4-core virtual machines with tunnelled traffic: 3 wallets, the gateways and bidder machines below, and one 6-core
generator. There were 40,000 campaigns, 8 bidders per machine and a 10 ms deadline. No machine was chosen or replaced. Each
gateway's counters and steal time were read every second. **Quiet** means a gateway's seconds with at most 2% steal time;
that limit was chosen after run B.

| run | code | gateways, bidders, requests/s | what | `verify` |
|---|---|---|---|---|
| A | `a6ca2a9` | 3, 32, 20,000 | Rolling restart, kills, then a power loss on a new cluster | Not run; the records were not collected |
| B | `c5ac393` with the first form of the fixes | The same, on other machines | The same, after 100 s of router variants | Only P5 fails: worst campaign 7.2%, and 2.8% with the power loss |
| C | `a6ca2a9` | 4, 40, 24,000 | One slow bidder machine; the other four restart, and one is cut off | Only P5 fails (2.8%) |
| D | `3e1782f` | The machines of C | C again; then, with no slow machine, a rolling restart and kills | Only P5 fails (2.8%) |
| E, F | `a0f1f40` | 4, 40 and 43, none | Rolling restart; kills and three power losses | **No traffic** |
| G | `3c5dc20` | 4, 32, 23,400; wallets on 2 cores | Seven kills, with `load --routing latency` | Only P5 fails (1.8%). 3,952,189 receipts reconcile. |

In E and F the generator got 24 s to start. Touching its heap took over 10 s on that machine, so it missed the start time,
which was noticed only after both had ended. G is a shorter replacement, so **no rolling restart ran under load after D**.

## Causes

| candidate | evidence | change |
|---|---|---|
| A cell's bidders are on too few hosts | In A, each restart of a fast bidder machine left one gateway with 6 to 30% timeouts, most of them waiting for a bidder. The bidder machine with 20% steal time doubled its load in the same seconds. Its own restart cost nothing. | [Three hosts per cell](routing.md#hosts-per-cell) |
| The router retries slow bidders with all traffic | In A, a quiet gateway had 0.2 to 1% timeouts in the bidder stage between restarts. | [A baseline and probes](routing.md#slow-and-silent-bidders) |
| A silent bidder, or the gateway's own stall, counts as overload | The record above. Not reproduced in C, with ten bidders per cell. | Silence is counted in ticks, and gives `unavailable`. |
| The in-flight limit falls on a slow machine that is not saturated | 587 `overload` answers in A and 6,679 in B, mostly while a gateway was away | `bd5ff8e`. D had 3, and G none. |
| The end of a gateway's warm-up deoptimizes it | 118 deoptimizations in the 2 s around its first request, most in the first TLS close and the next handshake | Three warm-up clusters in turn, one with a 2 ms deadline. B had 9, but one such gateway still lost 610 requests in its first second, against 250 in A. No gain in timeouts was shown. |
| A new gateway takes page faults | In D, whose heap was no longer touched at the start, two of four restarted gateways lost 3,200 and 8,300 requests in 10 s, with a third more system time. | `a0f1f40`. G's two lost 27 and 69 in their first 3 s. |
| Leadership transfer | Wallet restarts: 1.19% timeouts against 1.20% in A, and 1.07% against 1.12% in B | None |
| A new bidder, its catalog, or a move between cells | No rise at most joins | None |
| Compilers on a restarting bidder machine | It is saturated for 13 to 26 s, but its bidders join only at the end. | None |
| TCP BBR | No bidder connection had unsent bytes in 450 samples of three gateways. A window of 4 packets appeared in 18. | None |

## Results

Timeouts, over all seconds and over the quiet ones:

| interval | A | B | C | D |
|---|---|---|---|---|
| One slow bidder machine (1 ms of delay, 4 ms of jitter) | | | 0.35%, 0.22% | 0.61%, 0.05% |
| The same, while the others restart | | | 1.00%, 0.54% | 0.71%, 0.08% |
| The same, while one is cut off | | | 0.37%, 0.38% | 2.21%, 0.30% |
| Healthy | 1.20%, 0.28% | 1.12%, 0.35% | | 1.16%, 0.02% |
| Wallets restart | 1.19%, 0.54% | 1.07%, 0.62% | | 0.97%, 0.09% |
| Gateways restart | 2.36%, 0.84% | 4.11%, 1.55% | | 0.82%, 0.12% |
| Bidder machines restart | 2.68%, 2.26% | 3.60%, 0.73% | | 0.61%, 0.18% |
| The first 10 s of load | | | 3.25%, 2.73% | 6.61%, 6.22% |

C and D are one run each, in that order, and the gateways' steal time rose from under 2% to about 4% between them. D also has
rarer collections ([speed.md](speed.md)), so the gains are not those of routing and placement alone. With a gateway away,
the others carried 10,000 requests/s in A and B, and 8,000 in D.

## Recovery after a kill

The second from 1 to 2 s after each SIGKILL, relative to five seconds before it:

| loss | runs | bids | goodput |
|---|---|---|---|
| A quarter of the bidders | B, D, G, G, G | 98.5, 100.4, 100.6, 100.0, 100.0% | 90, 104, 125, 95, 105% |
| The leader | B, D, G, G | 97.6, 99.0, 99.7, 99.7% | 90, 97, 115, 105% |
| A gateway | B, D, G, G | 99.3, 103.7, 98.6, 99.7% | 92, 96, 57, 102% |

Away from these faults, the same goodput ratio was under 95% in 201 of 878 seconds. `verify` requires 95% in every 500 ms
until a fault's window ends, and found that within 2 s for none of the 13 kills. These machines cannot show the target.

## Still open

- Re-replication starts 3 s after a gateway's loss, at 32 MB/s. For its 2 to 8 s, the other gateways use a fifth more CPU
  time, and the one with the most steal time timed out up to 30% of its requests in B and 15% in G. A lower rate would
  lengthen the time with one copy, and was not tried.
- In D, one gateway lost 2,332 requests in the second in which a bidder machine joined, all waiting for a bidder. The
  callers' p99 was 120 ms in that second, so its network probably stalled. No other join showed this.
- G had seven stalls of 2 to 4 s on a budget's last 1 to 6 cents, which `verify` attributes to the preceding fault.
