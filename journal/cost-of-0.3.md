# What the fixes of 0.3.0 cost in speed

`bin/benchmark --rate 60000 --duration-seconds 20 --warmup-seconds 15` ran on an otherwise idle machine with 32 AMD EPYC CPUs,
alternating between release 0.2.0 and ff8203e0. Every run was valid.

| figure | 0.2.0 | ff8203e0 |
|---|---|---|
| Goodput per second | 58,103; 59,551; 59,589 | 58,661; 59,548; 59,073 |
| p99 in ms | 10.41; 8.05; 7.51 | 9.38; 8.09; 9.19 |
| CPU microseconds per request | 74.6; 65.8; 61.4 | 74.4; 68.4; 69.9 |

The medians differ by -0.8%, +1.1 ms and +6%. Each lies within the range of 0.2.0, whose first run waited 10 s for the host's CPUs.
Without that run, all three figures are worse, so a cost of a few percent is likely. Goodput at saturation was not measured.

The same comparison with f883b2a2, also valid in every run:

| figure | 0.2.0 | f883b2a2 |
|---|---|---|
| Goodput per second | 59,248; 58,485; 59,172 | 59,047; 58,709; 59,534 |
| p99 in ms | 8.94; 9.67; 8.95 | 9.02; 9.76; 8.08 |
| CPU microseconds per request | 62.4; 68.8; 67.1 | 71.2; 70.0; 65.6 |

These medians differ by -0.2%, +0.07 ms and +4%.

With ff9318bd, also valid in every run:

| figure | 0.2.0 | ff9318bd |
|---|---|---|
| Goodput per second | 59,662; 59,644; 59,753 | 59,478; 58,856; 59,443 |
| p99 in ms | 7.52; 7.67; 7.10 | 8.19; 9.42; 8.20 |
| CPU microseconds per request | 64.2; 65.4; 65.3 | 69.0; 72.1; 65.8 |

These medians differ by -0.4%, +0.7 ms and +6%, and no range overlaps that of 0.2.0.

With d2fdb4e6, also valid in every run:

| figure | 0.2.0 | d2fdb4e6 |
|---|---|---|
| Goodput per second | 59,031; 59,477; 59,660 | 58,871; 58,188; 59,462 |
| p99 in ms | 9.62; 8.14; 7.71 | 9.58; 9.87; 8.38 |
| CPU microseconds per request | 68.4; 65.8; 67.8 | 71.9; 73.5; 70.2 |

These medians differ by -1.0%, +1.4 ms and +6%. Only the ranges of CPU time do not overlap.
