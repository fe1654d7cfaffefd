# The 2 ms between the relay and Saltmarsh

## Problem

On a [fleet](fleet.md) the median answer took 2.6 ms longer than the relay's. The targets are a share of timely answers within
4 points of the relay's, and at most 3 points for witnesses. **About 0.45 ms was found, and both targets are missed.**

## Method

Separate runs differ by more than any setting does, and variants that alternate every second still differ by 3 points.
`experiments/fleet-variants.patch` therefore switches every node and generator each 200 ms, in random order, for 2 to 3 minutes.
The relay, a cluster without witnesses and HAProxy are variants too. Equal variants then differ by about 1.5 points and 0.1 ms.

Unless stated, there were 4 gateways, 48 bidders on 12 machines, and 31,250 requests/s with `--routing latency`. Only the figures
within a row compare. Steal time is the gateways'. Two more clusters, with 12 to 45%, ranked nothing: the relay had 25 to 43% in time,
and Saltmarsh 5 to 16%.

## A request's timeline

Means in µs over the timely answers of one run with 2 to 7% steal time.

| stage | relay | before | now |
|---|---|---|---|
| From the kernel's timestamp to the read | not measured | 210 | 160 |
| Waiting for the batch | 230 | 490 | 270 |
| The bidder's round trip | 1,400 | 2,010 | 1,820 |
| Storing the receipt | 620 | 810 | 810 |
| Still waiting for the witness | | 250 | 270 |
| Writing the responses | 40 | 170 | 170 |
| The caller's median | 4,290 | 5,890 | 5,440 |

No single wait is left. Of the round trip, a batch's auctions take 180 µs, and its two writes with TLS 100. The hand-off from the
sync thread takes 100 µs (median 50), which bounds the gain of answering from that thread; it was not built. A batch waits 140 µs
for the previous sync, as the relay's does. Each stage grows with the steal time, so the gap is 1.1 ms at 5%, 1.9 ms at 10%, and 3.2 ms at 18%.

## Kept

When a bidder's round trip exceeds a tenth of the deadline and the rate is not high, batches wait 0.5 ms in place of 1 ms, and
`LoopPacer` is off. A hedge waits for twice the other bidder's latency. The factor 1.5, counted from admission, had hedged
8 to 12% of all requests for no gain. The variants used 2.5 from admission, which hedges 1%; the product now counts from the send.

| steal time | relay | before | no pacer, fewer hedges | also 0.5 ms |
|---|---|---|---|---|
| 8-11% | 93.3%, 4.8 ms | 84.5%, 6.6 | 86.9%, 6.4 | 85.2%, 6.3 |
| 7-9% | 94.3%, 5.0 | 78.7%, 7.4 | 82.1%, 7.2 | 82.2%, 7.0 |
| 8-13% | 93.9%, 5.1 | 78.0%, 7.5 | 80.1%, 7.3 | 82.2%, 7.0 |
| 0-48%, 8 gateways | 81.6%, 6.7 | 46.3%, 10.0 | | 48.5%, 9.9 |

## Not kept

| change | in time without | with |
|---|---|---|
| Batches of 0.25 ms (alternating each second) | 80.9% | 78.5% |
| One candidate bidder per host; also the relay's cost function | 94.6% | 94.4%; 94.3% |
| Backup batches every 900 ms in place of 40 | 94.6% | 93.9% |
| A response as soon as its receipt is stored, not at the end of the iteration | 71.5% | 69.5% |
| The scheduler's default time slice for the event loop | 82.2% | 81.0% |
| The event loop pinned to CPU 0; also the log writer; pinned to the CPU of most interrupts | 84.7% | 86.9%; 86.8%; 84.0% |
| No in-flight limit, which had shed 3.6% (8 gateways) | 48.5% | 47.8% |
| The caller adds 15 ms to the latency of a timeout or an overload (8 gateways) | 48.5% | 43.7% |
| Neither a sync nor a wait for the witness, as a bound; the relay had 83.4% | 71.5% | 81.8% |

Pinning gains 0.25 ms, but only on the right CPU, so `--event-loop-cpus` stays an option.

## Witnesses

A second cluster with `W = 0` on the same machines had 90.9% against 84.7%, and 87.3% against 82.2%. So a witness costs 5 to 6
points and 0.6 to 0.8 ms. Sending the copies without waiting for them recovered only 1 point and 0.3 ms of that. The rest is
probably their packets and wake-ups; the second cluster also had less traffic in all.

| change | in time without | with |
|---|---|---|
| Both witnesses get every batch | 82.2% | 80.5% |
| The copy leaves before the reply | 82.2% | 81.5% |
| The fastest of 8 witnesses, switching for 0.3 ms | 66.2% | 68.2% |

## Placement by round trips: no gain

Each cell got one bidder on each of the 12 machines, which lets a gateway follow the fastest more quickly than a wallet could.

| the gateway chooses among | in time | round trip, µs |
|---|---|---|
| Three arbitrary machines; three others | 71.5%; 68.7% | 2,630; 2,620 |
| All 12, switching for 1 ms; for 0.2 ms | 66.2%; 66.9% | 2,790; 2,670 |
| All 12, and the fastest of 8 witnesses | 67.0% | 2,700 |

Nine of the machines were within 0.5 ms of each other, and the other three were slow for every gateway. Any three include a good one.

## Load balancers

Each generator had an HAProxy on its own machine, over plain HTTP. The proxy itself costs 7 points there.

| the caller's choice | run 1 | run 2 | one gateway's disk at 200 operations/s, for 30 s |
|---|---|---|---|
| In turn, to the relay | 79.9% | | |
| In turn | 70.0% | 70.6% | 67.4% |
| `--routing latency` | 84.7% | 82.2% | 85.1% |
| HAProxy, `roundrobin` | 62.9% | | |
| HAProxy, `deploy/haproxy.cfg` | 72.4% | 69.4% | 68.0% |
| The same with `experiments/haproxy-weights.lua` | | 73.4% | 76.2% |

**The two agree only in part.** `leastconn` gains two thirds as much as `--routing latency`. A gateway with a slow disk answers
`timeout` after 9 ms, which is not much slower than a bid, so it kept 16% of the traffic against 2%. Weights from the response
time cut that to 6%. The script is not in `deploy/`, because it ran only twice, and a fast `overload` answer would attract traffic.
