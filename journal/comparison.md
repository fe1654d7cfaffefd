# The comparison on 8 CPUs

## Problem

The first comparison had windows of 2 s, one kind of client, and one peer. `benchmarks/compare` now sweeps windows of 20 s around
each system's saturation rate, and verifies the records after the last window. Three attempts to use it met a busy host.

## Windows of 20 s

Commit `015b7fa`, deal traffic. Two comparisons ran at once on one machine, each with 8 CPUs for the system and 8 for the generator:
`saltmarsh`, `0.1.0`, `stock_peer` and `replicated_peer` in one, and the rest in the other. The virtual CPUs waited 4,600 s for the
host in 900 s, mostly before round 3. The rate searches fell in that period, so they chose arbitrary rates. The run reached its time
limit before the last windows and before the verifier. A p99 of 2000 means that over 1% of the requests got no answer.

| series | round | offered | goodput | p50, ms | p99, ms | generator's p99.9 lag, ms | CPU µs per request |
|---|---|---|---|---|---|---|---|
| saltmarsh | 1 | 109000 | 27300 | 7.06 | 37.54 | 21 | 57.5 |
| saltmarsh | 1 | 145000 | 6 | 447.23 | 2000 | 520 | 39.7 |
| saltmarsh | 2 | 109000 | 22588 | 7.98 | 47.52 | 21 | 54.2 |
| saltmarsh | 2 | 145000 | 6077 | 69.38 | 2000 | 373 | 43.5 |
| saltmarsh | 3 | 109000 | 105314 | 4.03 | 10.02 | 5 | 56.5 |
| saltmarsh | 3 | 145000 | 101124 | 6.24 | 516.10 | 11 | 48.8 |
| witnesses | 1 | 50000 | 22145 | 10.14 | 22.02 | 15 | 125.2 |
| witnesses | 1 | 67000 | 14021 | 8.58 | 73.92 | 55 | 84.1 |
| witnesses | 2 | 50000 | 24253 | 10.02 | 23.26 | 17 | 120.1 |
| witnesses | 2 | 67000 | 18096 | 7.36 | 27.90 | 36 | 87.8 |
| witnesses | 3 | 50000 | 49456 | 3.12 | 10.07 | 8 | 85.6 |
| witnesses | 3 | 67000 | 65070 | 3.55 | 28.13 | 14 | 78.1 |
| saltmarsh/http2 | 1 | 150000 | 9829 | 49.76 | 2000 | 518 | 42.6 |
| saltmarsh/http2 | 2 | 150000 | 12894 | 26.03 | 149.63 | 153 | 43.4 |
| saltmarsh/http2 | 3 | 150000 | 86560 | 6.92 | 150.53 | 266 | 48.2 |
| 0.1.0 | 1 | 35000 | 21567 | 8.64 | 19.36 | 10 | 136.9 |
| 0.1.0 | 1 | 44000 | 33120 | 7.14 | 19.68 | 10 | 118.5 |
| 0.1.0 | 2 | 35000 | 27690 | 5.96 | 19.57 | 11 | 135.9 |
| 0.1.0 | 2 | 44000 | 43955 | 2.49 | 4.54 | 4 | 100.0 |
| stock_peer | 1 | 27000 | 20558 | 6.98 | 21.50 | 5 | 141.4 |
| stock_peer | 1 | 32000 | 9705 | 13.72 | 40.22 | 9 | 130.7 |
| stock_peer | 2 | 27000 | 26964 | 2.63 | 4.58 | 8 | 119.5 |
| stock_peer | 2 | 32000 | 31935 | 2.82 | 4.80 | 5 | 114.5 |
| replicated_peer | 1 | 48000 | 167 | 64.42 | 2000 | 53 | 102.2 |
| replicated_peer | 2 | 48000 | 4599 | 14.40 | 27.97 | 2 | 109.3 |
| fast_peer | 1 | 73000 | 20 | 58.02 | 2000 | 213 | 75.4 |
| fast_peer | 2 | 73000 | 19 | 65.86 | 2000 | 324 | 74.1 |
| fast_peer | 3 | 73000 | 61949 | 5.16 | 96.51 | 30 | 78.3 |
| fast_peer/http2 | 1 | 73000 | 7574 | 20.35 | 111.30 | 70 | 52.8 |
| fast_peer/http2 | 2 | 73000 | 38907 | 6.26 | 214.02 | 166 | 54.2 |
| fast_peer/http2 | 3 | 73000 | 64658 | 4.76 | 252.29 | 45 | 56.2 |
| bare | 1 | 80000 | 8105 | 21.84 | 2000 | 49 | 25.3 |
| bare | 2 | 80000 | 78344 | 0.88 | 19.89 | 9 | 18.4 |
| bare | 3 | 80000 | 70371 | 0.92 | 58.27 | 59 | 19.1 |

Running two comparisons at once was a mistake: it saved time, and probably added to the host's load.

## Windows of 3 and 4 s

Commit `e1bcd3c`, four gateways and four bidders, the generator on 24 CPUs. One search on a quiet host:

| offered, thousands | 48 | 67 | 94 | 132 | 156 | 170 | 184 |
|---|---|---|---|---|---|---|---|
| goodput, thousands | 48.0 | 67.0 | 91.1 | 103.9 | 119.0 | 123.9 | 100.4 |
| p99, ms | 5.6 | 6.3 | 9.9 | 62 | 85 | 96 | no answer |
| CPU µs per request | 89 | 70 | 64 | 54 | 45 | 42 | 39 |

The `Baseline:` commit reached at most 54,300/s, at 102 µs, in one search on a busier host. Three later runs had 65 to 279 s of
host waits in 225 s, and were cut off before the unpinned windows. Goodput in thousands:

| client | 160,000 offered | 192,000 | 320,000 |
|---|---|---|---|
| Newest idle connection | 1; 88; 11 | 37; 69; 41 | 34; 79; 28 |
| 16,000 connections in turn | 15; 27; 73 | 13; 35; 68 | -; 43; 18 |

HTTPS gave 25 and 11 at 136,000. In its first 10 s at 80,000 requests/s, a new cluster with HTTP was only 32 to 78% good.

## On an idle machine

Commit `7ac4446` with the changes of `02029f6` and `aeccdad`, deal traffic, verified.
The virtual CPUs waited 3, 13 and 2 s for the host in rounds of 817, 585 and 587 s. Round 1
searched the rates, and the others reused them. The generator took 31 to 35 µs per request below saturation, against 21 when the
prototype reached 229,000 requests/s. The prototype did not run here.

| series | round | offered | goodput | p50, ms | p99, ms | CPU µs per request |
|---|---|---|---|---|---|---|
| saltmarsh | 1 | 97000 | 95621 | 3.83 | 9.62 | 58.4 |
| saltmarsh | 1 | 121000 | 106043 | 4.48 | 44.10 | 54.7 |
| saltmarsh | 1 | 145000 | 113118 | 5.07 | 58.43 | 48.0 |
| saltmarsh | 1 | 242000 | 77625 | 65.15 | 2000 | 28.8 |
| saltmarsh | 2 | 97000 | 94474 | 3.76 | 9.91 | 57.1 |
| saltmarsh | 2 | 121000 | 113874 | 4.36 | 9.91 | 53.7 |
| saltmarsh | 2 | 145000 | 123647 | 4.97 | 42.94 | 47.3 |
| saltmarsh | 2 | 242000 | 79268 | 58.85 | 2000 | 29.4 |
| saltmarsh | 3 | 97000 | 93072 | 4.06 | 11.04 | 62.2 |
| saltmarsh | 3 | 121000 | 101745 | 4.86 | 10.32 | 56.6 |
| saltmarsh | 3 | 145000 | 102099 | 5.56 | 89.15 | 49.0 |
| saltmarsh | 3 | 242000 | 81609 | 59.10 | 2000 | 29.4 |
| 0.1.0 | 1 | 97000 | 94822 | 3.34 | 10.02 | 62.0 |
| 0.1.0 | 1 | 121000 | 106138 | 4.73 | 150.02 | 56.4 |
| 0.1.0 | 1 | 145000 | 112942 | 5.64 | 248.70 | 48.9 |
| 0.1.0 | 2 | 97000 | 94155 | 3.36 | 10.14 | 61.4 |
| 0.1.0 | 2 | 121000 | 89395 | 6.08 | 155.14 | 56.4 |
| 0.1.0 | 2 | 145000 | 90005 | 7.39 | 2000 | 48.9 |
| 0.1.0 | 3 | 97000 | 95376 | 3.37 | 10.01 | 62.0 |
| 0.1.0 | 3 | 121000 | 112309 | 4.06 | 52.29 | 54.6 |
| 0.1.0 | 3 | 145000 | 119211 | 5.30 | 292.10 | 48.5 |
| stock_peer | 1 | 74000 | 73903 | 3.36 | 6.43 | 84.7 |
| stock_peer | 1 | 86000 | 85626 | 3.07 | 7.48 | 71.8 |
| stock_peer | 2 | 73000 | 70045 | 3.45 | 30.96 | 84.1 |
| stock_peer | 2 | 86000 | 80380 | 3.67 | 36.16 | 76.9 |
| stock_peer | 3 | 73000 | 69448 | 4.00 | 25.28 | 82.7 |
| stock_peer | 3 | 86000 | 69610 | 5.00 | 33.82 | 77.5 |
| replicated_peer | 1 | 53000 | 33144 | 9.28 | 16.62 | 104.8 |
| replicated_peer | 1 | 62000 | 36512 | 9.41 | 18.22 | 92.7 |
| replicated_peer | 2 | 53000 | 49397 | 6.63 | 17.86 | 99.0 |
| replicated_peer | 2 | 62000 | 55942 | 7.18 | 13.48 | 90.9 |
| replicated_peer | 3 | 53000 | 20312 | 10.86 | 21.36 | 99.6 |
| replicated_peer | 3 | 62000 | 18883 | 11.57 | 22.46 | 90.8 |
| fast_peer | 1 | 87000 | 85882 | 3.92 | 11.77 | 68.0 |
| fast_peer | 1 | 102000 | 26763 | 27.47 | 2000 | 64.5 |
| fast_peer | 2 | 87000 | 86004 | 2.73 | 10.57 | 64.3 |
| fast_peer | 2 | 102000 | 74499 | 3.79 | 50.30 | 61.0 |
| fast_peer | 3 | 87000 | 80911 | 3.02 | 40.13 | 66.8 |
| fast_peer | 3 | 102000 | 4127 | 31.95 | 2000 | 63.8 |
| bare | 1 | 100000 | 95832 | 0.83 | 24.06 | 15.9 |
| bare | 2 | 100000 | 98002 | 0.81 | 21.97 | 15.5 |
| bare | 3 | 100000 | 68370 | 1.02 | 2000 | 17.8 |

At 145,000 requests/s, the medians of Saltmarsh's gateways, bidders and wallets were 30.1, 13.8 and 4.8 µs, and those of release 0.1.0
were 29.9, 15.7 and 3.2. [The profile](request-cost.md) shows what remains of the gap to the prototype.

![Latency against the offered rate, in every window](comparison-latency.svg)
