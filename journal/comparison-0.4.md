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
