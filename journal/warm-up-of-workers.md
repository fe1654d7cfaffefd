# Warming up workers and the embedded bidder

## Problem

A gateway's warm-up ran two standalone bidders. The code that now serves, which is ranking on workers and three witnesses, was
first run by real requests. A gateway was also ready only after 5.1 s on three CPUs, against a target of 5.

## Changes

- The first and the last of the three temporary clusters have an embedded bidder and three witnesses. The second keeps
  standalone bidders and the short deadline, because they take the requests whenever the embedded one cannot. The cache's
  training runs the same code.
- Opening the clusters took 1.6 s of the 4 s. Meanwhile a thread of low priority now runs 15,000 auctions through a reader,
  with conflicting writes. The default duration is 3.5 s.
- A bidder's two temporary bidders already witness each other. Its auctions no longer stop at readiness, because a witness may
  get its first requests much later, and all at once.
- The synthetic requests take more branches. After them, the load generator's requests and the public samples caused 31
  deoptimizations in the parser and the index before, and 11 with most of the additions.

A test that passed by luck: the cascade of on-demand campaigns had low prices, and any change of the random draws could let
another campaign outbid it. The warm-up then requested no grant. Its prices are now the highest.

## Results

Two restarts each, with 40,000 campaigns and all nine nodes on three CPUs of a machine whose load average was 60:

| node | ready, s | CPU, s | good in the first second at 5,000 requests/s |
|---|---|---|---|
| Gateway | 4.6; 5.6 | 10.5; 12.7 | 97.6%; 91.7% |
| Bidder | 2.4; 2.9 | 5.1; 6.3 | Not measured |

The gateway's first second misses 99% there.

## Tried

On three shared CPUs, which the whole cluster saturated, so only large differences count.

| variant | result |
|---|---|
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 15 deoptimizations in a gateway's first 16 s instead of 180. The first second at 15,000 requests/s was 66 and 71% good, against 48 and 88%. Not adopted |
| The optimizing compiler at nice 10 once the gateway is ready | 99.96 and 98.7% in the first second at 5,000 requests/s, against 90.5 and 98.6%. Undecided, and not adopted |

The optimizing compiler's one thread is busy for the first 8 s, so its throughput limits the first seconds more than
deoptimizations do. A tenth of its time before readiness goes to generating lambdas, which the cache cannot hold under ZGC.

## A bidder with 400,000 campaigns

The target of 8 CPU-seconds is **missed**. One start each on three shared CPUs:

| variant | ready, s | CPU, s |
|---|---|---|
| As configured | 9.1 | 14.7 |
| `-Xmn32m` instead of 5 MB | 6.6 | 11.4 |
| Also the JVM's default inlining | 7.6 | 14.9 |
| No optimizing compiler | 8.7 | 10.4 |

The earlier 31 s are from another machine. In one process, a put takes about half of its former time. The first 9 s of a
profiled start had 4.5 s on the event loop, 3.2 s and 1.0 s in the two compilers, and 1.7 s of young collections, two thirds
of which scan the cards of the posting table. A start with 40,000 campaigns already takes 4.8 s. Reaching 8 s needs lists in
one array without references, and a put that reads the encoded campaign without building its objects.
