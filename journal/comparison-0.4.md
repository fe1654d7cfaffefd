# The comparison for release 0.4.0

Commit a22e8de6 against release 0.3.0 (4d43909f, built in `../start`) and two central counters, on an idle 32-vCPU machine whose host was not contended.

```sh
benchmarks/compare --system-cpus 0-7 --load-cpus 8-25 --rounds 3 --window-seconds 4 --warm-up-seconds 12 \
    --system saltmarsh,label=old,checkout=../start,loops=4,rate=100000,sweep=0.85+1 \
    --system saltmarsh,label=new,rate=200000,sweep=0.65+0.8+0.95 \
    --system fast_peer,label=proxied,unpinned,rate=100000,sweep=0.85+1 \
    --system fast_peer,label=direct,direct,loops=7,unpinned,rate=130000,sweep=1+1.2
```

It ran once, and the verifier found no wrong answer and no overspend. A cell has rounds 1, 2 and 3.

| system | offered | goodput | got a bid, % | p50, ms | p99, ms | CPU µs per request |
|---|---|---|---|---|---|---|
| new | 130,000 | 127,912; 125,411; 129,155 | 97.5; 95.7; 98.4 | 3.0; 3.5; 2.9 | 9.8; 10.4; 8.3 | 40.5; 42.9; 38.6 |
| new | 160,000 | 144,345; 155,897; 135,781 | 89.7; 96.6; 84.7 | 3.8; 3.9; 4.9 | 11.3; 10.2; 12.1 | 37.8; 37.2; 40.8 |
| new | 190,000 | 175,366; 155,956; 181,755 | 91.9; 82.1; 95.1 | 4.8; 5.3; 4.2 | 11.1; 11.2; 10.6 | 34.4; 35.6; 33.4 |
| old | 85,000 | 80,103; 84,716; 84,577 | 93.8; 98.6; 98.5 | 4.5; 3.9; 4.2 | 11.5; 7.7; 8.4 | 76.9; 68.9; 73.5 |
| old | 100,000 | 92,823; 95,401; 88,529 | 92.8; 94.8; 88.7 | 4.7; 4.5; 5.2 | 10.9; 10.5; 25.4 | 66.0; 64.5; 68.4 |
| proxied | 85,000 | 84,698; 82,495; 84,937 | 98.9 | 3.8; 4.7; 4.3 | 7.8; 19.0; 7.4 | 65.6; 68.4; 66.4 |
| proxied | 100,000 | 3,944; 0; 2 | 97.6; 94.4; 93.7 | 30; 33; 33 | Some not sent | 65.6; 68.1; 64.7 |
| direct | 130,000 | 129,264; 129,457; 129,329 | 98.9 | 5.5; 5.2; 4.4 | 8.9; 9.4; 9.6 | 38.8; 39.1; 37.1 |
| direct | 156,000 | 128,910; 129,864; 90,200 | 98.9 | 7.9; 7.9; 9.0 | 14.5; 16.4; 23.2 | 36.5; 38.1; 37.7 |

## What the ratios leave out

- The peers have no admission control, so their peaks lie between two offered rates, and the table understates them. Had the proxied peer reached 95,000, the ratios would be 1.6 to 1.9.
- Saltmarsh and release 0.3.0 did best at their highest offered rates, so their peaks may be higher too.
- At 99% good, Saltmarsh does not beat the direct peer: it reached that at 130,000 in one round, and the peer in all three.
- The peak depends on the client. With 4,000 connections used in turn, and a second cluster on the machine, it was [at most 127,000](worker-placement.md#the-reversal). The two causes were not separated.

Before [rounds](worker-rounds.md), [worker placement](worker-placement.md) and [the cell's batches](cell-thread.md), the peaks were 116,600, 150,800 and 144,100 at offered rates up to 180,000,
or 1.42, 1.74 and 1.46 times release 0.3.0. That was another run, so only the ratios compare.

## Starts and an import

`experiments/matching/measure`, three runs of the same commit. The import starts in second 16, and a cell is the share of good answers in percent.

| import, s | 15 | 16 | 17 | 18 | 19 | 20 | 21 |
|---|---|---|---|---|---|---|---|
| 2.7 | 99.96 | 97.38 | 98.32 | **46.95** | 85.59 | 98.50 | 100 |
| 2.5 | 99.99 | 99.95 | 94.58 | **62.69** | 99.20 | 99.77 | 99.58 |
| 2.6 | 100 | 99.79 | 98.11 | **51.40** | 95.52 | 99.96 | 99.80 |

The worst second is the one in which the import is acknowledged. An earlier commit had 75% there, in one run that did not alternate with these. The cause was not traced.

## The final code

The product code of 8daed6d6, with `experiments/release-figures`, on idle 32-vCPU machines whose CPUs waited under 7 s for their host in each run.

**The comparison above had no restrictions,** although the manual said that it had: `benchmarks/compare` never set them. Now half of its requests have them. This run
used revision 2 of the workload, which omits those that release 0.3.0 ignores. The verifier found no wrong answer and no overspend.

| system | offered, thousands/s | goodput, thousands/s | got a bid, % | p99, ms | CPU µs per request |
|---|---|---|---|---|---|
| 0.3.0 | 80 | 77.9; 78.7; 78.4 | 97; 98; 97 | 10.5; 10.0; 9.9 | 76.5; 77.0; 76.5 |
| 0.3.0 | 95 | 78.6; 82.5; 93.3 | 84; 87; 97 | 12.6; 11.2; 9.7 | 72.0; 72.3; 68.2 |
| 0.3.0 | 110 | 76.2; 63.4; 97.2 | 71; 60; 89 | 20.6; 60.7; 10.8 | 62.0; 63.2; 61.5 |
| 0.4.0 | 130 | 103.3; 126.5; 129.1 | 81; 97; 98 | 17.9; 10.7; 9.0 | 51.8; 46.1; 41.7 |
| 0.4.0 | 160 | 146.8; 151.1; 154.2 | 92; 94; 96 | 12.7; 12.2; 10.9 | 40.0; 39.2; 38.8 |
| 0.4.0 | 190 | 165.8; 155.8; 175.4 | 88; 82; 92 | 11.5; 13.0; 11.2 | 36.5; 37.4; 35.7 |
| 0.4.0 | 220 | 175.6; 192.4; 165.2 | 80; 87; 75 | 12.2; 11.5; 14.2 | 33.0; 32.7; 32.8 |
| proxied | 72 | 71.2; 71.8; 72.0 | 99; 99; 99 | 10.1; 7.6; 5.7 | 76.2; 73.2; 71.8 |
| proxied | 82 | 81.3; 81.9; 82.0 | 99; 99; 99 | 9.7; 8.3; 6.4 | 69.6; 74.1; 69.8 |
| proxied | 92 | 66.5; 48.3; 90.6 | 99; 98; 99 | 45.9; 2000.9; 13.1 | 68.4; 71.4; 66.2 |
| direct | 115 | 113.2; 114.8; 115.0 | 99; 99; 99 | 10.8; 8.0; 8.1 | 42.8; 43.2; 42.8 |
| direct | 130 | 122.8; 129.0; 128.6 | 99; 99; 99 | 11.1; 9.6; 10.0 | 40.2; 40.4; 39.7 |
| direct | 145 | 131.1; 140.0; 102.0 | 99; 99; 99 | 13.7; 11.8; 13.7 | 38.1; 37.4; 39.5 |

### The Baseline commit

Commit 33c1a54f has no restrictions, so this run had none. It had no violation either.

| system | offered, thousands/s | goodput, thousands/s | got a bid, % | p99, ms | CPU µs per request |
|---|---|---|---|---|---|
| baseline | 75 | 68.5; 72.8; 70.7 | 93; 97; 95 | 15.4; 12.2; 14.4 | 92.9; 93.0; 90.8 |
| baseline | 90 | 63.0; 65.8; 83.2 | 76; 80; 94 | 20.0; 19.8; 14.6 | 79.6; 80.5; 77.3 |
| baseline | 105 | 39.0; 70.1; 47.5 | 46; 74; 55 | 45.4; 21.0; 23.0 | 70.6; 69.4; 69.5 |
| 0.4.0 | 190 | 170.8; 180.9; 183.9 | 90; 95; 96 | 13.5; 12.5; 10.7 | 35.1; 33.6; 33.4 |
| 0.4.0 | 220 | 145.3; 187.7; 189.7 | 66; 86; 86 | 21.8; 12.4; 12.8 | 32.6; 32.1; 31.5 |

**A first run used revision 0 of the workload, by mistake, and the verifier counted a tenth of this release's answers as wrong.** That revision's VAST documents state no linearity, and every video request asks for it,
which this release [enforces](../docs/restrictions.md) and the Baseline commit does not. That cause is by reading, and the violations vanished with the current revision.
The run still compares the final code with bddfb3e0, which precedes the last changes of admission. Their peaks do not differ.

| system | offered, thousands/s | goodput, thousands/s | got a bid, % | p99, ms | CPU µs per request |
|---|---|---|---|---|---|
| baseline | 45 | 44.4; 44.8; 44.8 | 98; 99; 99 | 11.0; 7.6; 8.1 | 146.0; 144.8; 145.9 |
| baseline | 60 | 57.6; 59.8; 59.1 | 97; 99; 98 | 13.7; 8.5; 10.7 | 115.6; 110.5; 111.2 |
| baseline | 75 | 64.5; 71.0; 69.6 | 90; 96; 95 | 17.3; 15.1; 15.7 | 94.0; 92.2; 92.8 |
| baseline | 90 | 48.7; 72.6; 75.4 | 66; 86; 88 | 31.4; 17.5; 16.5 | 81.1; 78.4; 78.4 |
| 0.4.0 | 160 | 121.1; 134.4; 132.7 | 75; 84; 82 | 13.3; 11.1; 11.0 | 42.6; 40.3; 41.2 |
| 0.4.0 | 190 | 126.1; 156.3; 129.5 | 66; 82; 68 | 13.5; 11.0; 13.2 | 38.1; 36.1; 37.9 |
| 0.4.0 | 220 | 130.0; 138.2; 158.9 | 59; 63; 72 | 12.4; 13.0; 11.7 | 33.8; 33.6; 33.0 |
| bddfb3e0 | 160 | 126.0; 138.1; 135.0 | 78; 85; 84 | 12.5; 9.8; 10.6 | 41.7; 39.0; 39.2 |
| bddfb3e0 | 190 | 135.7; 138.2; 138.3 | 72; 72; 72 | 12.9; 11.7; 12.2 | 38.2; 37.1; 36.9 |
| bddfb3e0 | 220 | 130.9; 145.0; 157.6 | 60; 66; 71 | 13.7; 11.6; 12.0 | 33.9; 33.6; 33.3 |

### 250,000 requests/s

[The manual](../docs/performance.md#one-whole-machine) has the three runs. They had 20,079, 29,295 and 12,615 timeouts, and 20,950, 6,407 and 9,170 refusals, of 2,500,000 requests. The generator's p99 lag was 1.4 to 1.9 ms.
P5 failed for the same campaign, `c21481`, in two of them. Its misses were not traced, and may lie in the warm-up, which the verifier also judges. Commit a22e8de6 had 98.7, 96.2 and 98.3% good, and passed P5.

### Protocols, overload and starts

The manual has these figures. Overload used `--client-round-micros 100 0 --peak-rates 150000 180000 210000 --overload-rates 350000 525000`. A bare read and write took 11.1 to 12.4 µs with the polling client,
and 13.0 to 13.7 with the sleeping one. Each protocol was offered only 190,000 requests/s, so its peak may be at another rate.

### An import and the leader's loss

85,000 requests/s, with all nodes on 8 CPUs and the generator on 8. The import starts in second 18, and the leader is killed in second 28. A cell is the share of good answers in percent.

| import, s | 17 | 18 | 19 | 20 | 21 | 22 | 23 | 24 | 27 | 28 | 29 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 3.7 | 98.8 | 94.7 | 90.9 | 24.3 | **4.4** | 53.2 | 98.8 | 99.3 | 100 | 98.1 | 99.8 | 99.9 |
| 3.6 | 99.95 | 98.3 | 94.9 | 33.3 | **14.6** | 58.0 | 94.4 | 100 | 100 | 96.5 | 99.9 | 99.9 |
| 4.1 | 99.3 | 99.1 | 91.8 | 27.5 | **0.6** | 17.3 | 84.9 | 99.9 | 99.9 | 98.1 | 99.7 | 96.7 |

This is far worse than [the earlier runs](#starts-and-an-import), which had 50,000 requests/s and 16 CPUs with the generator. Here seven JVMs process the import on the 8 CPUs that also bid. It was not traced.

Not measured on this code: a cascade, paced campaigns, a midnight, large inputs, and the peak with `wrk` or `h2load`.
