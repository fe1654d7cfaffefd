# The cost of a request at saturation

## Problem

The batching prototype had reached 229,000 requests/s on 8 CPUs, and the product about half of that. Both ran in turn on the same
6 CPUs, with three gateways at 90,000 deal requests/s. Other work shared the machine, whose speed the generator's CPU time shows.

| CPU µs per request | generator | gateways' loops | bidders' loops | all roles | good answers |
|---|---|---|---|---|---|
| Prototype, 3 bidders | 20.5 | 14.7 | 5.4 | 30 | 100% |
| The same, half a minute later | 27.1 | 19.3 | 7.5 | 39 | 99.5% |
| Commit `6b90080`, 9 bidders with witnesses | 27.1 | 24.2 | 17.9 | 55 | 75% |

So the gap was real, and the machine added up to a half to either figure. The bidders saturated the CPUs that they share with the log
writers and wallets, and waited 29 µs per request for one.

| part, µs per request | prototype | product |
|---|---|---|
| Bidder: parsing | 1.8 | 2.7 |
| Bidder: matching | 1.7 | 5.3 |
| Bidder: wake-ups, frames, TLS and witnesses | 4.0 | 7.5 |
| Gateway: `send` to the caller | 8.0 | 8.0 |
| Gateway: the rest, a flat profile | 11 | 16 |

Message objects were a wrong guess: their codecs took under 5% of either loop.

## Changes

Variants alternated in random order every second in one cluster, five seconds each. Six identical variants ranged from 83 to 90%,
so smaller differences are noise.

| variant, at 100,000 requests/s on 6 CPUs | good answers | kept |
|---|---|---|
| Routing, hedging and witness changes as before | 67% | |
| None of them unless another bidder is 8 ms faster; the rows below add to this | 87% | as the switch cost |
| Batches of 1 ms, in place of 1 ms and 10 µs for each request | 80% | no |
| Batches of twice the length | 87% | no |
| A pacer period of 1 ms, with twice the responses per poll | 87% | no |
| Reports every 80 ms, which save 2.3 µs | 89% | no: refills wait for them |
| Background threads on one of the three shared CPUs | 95% | yes |
| Log writers on their gateways' CPUs | 90% | no |
| Only gateways' loops pinned, and other threads on all CPUs | 73% | no |

- **The switch cost.** Every short stall moved a cell's traffic, so all nine bidders served, each with cold caches and its own
  compilation. From 14,000 to 28,000 requests/s, another bidder or witness now has to be faster by up to 5 ms more. In a second
  run that gave 88% against 75%. The price is that a paused bidder's requests are rarely hedged at such a rate.
- **Batches.** The wait counted from the oldest request's arrival, so a gateway with a backlog sent a batch in every iteration, of
  about 25 requests. It now also counts from the previous batch. That rule was not timed apart.
- **Placement.** With a tick of 4 ms, a bidder behind a collector or compressor misses its deadline. On 8 CPUs of an otherwise
  idle machine at 74,000 requests/s, one CPU for the wallets and one for other background threads gave 99.4% against 97.1%. The
  product's layout differs from the timed one: compilers may use every shared CPU, because a start needs them.
- **Matching.** Skipping the creative filters for a search's first 8 candidates, and Bloom filters of `badv` and `bcat` terms, took
  parsing and matching from 6.5-7.3 to 6.2-6.9 µs, alternating in one JVM.
- **The generator** pins its senders. At 250,000 requests/s its p99 lag was 2.6 ms, where earlier runs on another day had 370 to 500.

## Failures

- Prefetching the lists and probable winners of 8 or 16 requests (`experiments/match-prefetch.patch`, written for commit `684baf6`
  with the matching changes above) took 6.4 to 7.4 µs against 6.2 to 6.9.
- More inlining saves 10 to 15% of parsing and matching. With the JVM's defaults, compilers then kept three shared CPUs saturated, and
  under 8% of the answers were good for 45 s. With `FreqInlineSize=120` on 8 CPUs, 28% against 58% were good after 15 s of load.
- Looser admission lost at 135,000 requests/s on 6 CPUs, where the defaults gave 24%: answers late from 8 ms in place of 6 gave 17%,
  twice the in-flight limit with that 14%, and a fixed limit 5%. One refusal for 16 bids gave 25%.

## Open

- A gateway's loop is still a fifth slower than the prototype's, and a bidder takes 11 to 13 µs near saturation.
- Past its loop's capacity, a gateway spends most of its time on refusals, and goodput falls.
- A new pinned cluster on 8 CPUs, without the AOT cache, answered 9 to 19% of 50,000 requests/s in time for 15 s, and an unpinned one 70%.
  Compilers cannot use the idle time of the gateways' CPUs.
