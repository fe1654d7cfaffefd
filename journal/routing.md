Superseded by [routing by measured work](routing-by-measured-work.md).

# Routing and hedging

Heartbeats have since replaced the probes, and a fixed order the fastest bidder: see [batching](batching.md).

## Problem

On rented virtual machines, at 7,800 requests/s per gateway with 10 to 13 bidders each, 12-17% of requests ended as
`timeout`. The guess was that slow bidders caused them, and that routing or hedging would remove them.

## First measurement: the choice of bidder

One build switched between six variants every 500 ms, so that all met the same machine noise. Seven gateway runs, on five
machines, each gave 27,000 to 47,000 requests per variant. The table has the means over those runs.

| choice of bidder | hedge after 4 ms | median bidder round trip | timeouts |
|---|---|---|---|
| faster of two | none | 3.75 ms | 18.0% |
| faster of two | up to 5% of requests | 3.84 ms | 19.0% |
| faster of two | every late request | 4.06 ms | 19.9% |
| fastest of all | none | 3.50 ms | 18.1% |
| fastest of all | up to 5% of requests | 3.64 ms | 17.2% |
| fastest of all | every late request | 4.01 ms | 19.6% |

The guess was wrong. The gateway's own machine decided: 1% timeouts on the best, and 30-41% on those whose hypervisor
took 14% of the CPU time, where a receipt also waited 3 ms for its sync instead of 1.2 ms. The two 8-core gateways were
the worst. Half the rate per gateway left the worst at 30%. The serial collector with huge pages used the same CPU time
as ZGC.

We chose the fastest of all bidders: its round trip is about 5% shorter, and it is the simpler code.

## Second measurement: where the time goes

Six gateways on four-core machines, each at 7,800 requests/s. The variants of one row alternated every 100 to 500 ms inside
one process, for 40 to 110 s. Rows come from different minutes, so only the figures within a row compare. Differences
under a tenth are noise.

A typical request waited 3.1 ms for its bidder and 1.0 ms for its sync. The event loop ran for half of the time, at
65 µs per request, and waited for a core for another fifth. Its profile was flat. Of the timeouts, 31% were waiting for the
bidder, 29% for the sync, and **40% had a stored bid** that the 9 ms cutoff voided.

| change | timeouts without | with | result |
|---|---|---|---|
| Send a stored bid until 9.8 ms | 9.4% | 7.0% | Kept. Answers later than 10 ms stayed at 3.3%. |
| Move the whole cutoff to 9.5 ms | 7.0% | 6.4% | Late answers rose from 3.2% to 4.3%. |
| The machine's own disk in place of a loop device | 23.4% | 20.2% | The median sync fell by a third to a half. |
| `O_DIRECT` with `O_DSYNC` | 20.2% | 20.3% | An idle sync is 15-25% faster, a loaded one barely. |
| No sync at all, as a bound | 20.8% | 9.0% | |
| Sync on the event loop | 20.8% | 41.8% | |
| `SCHED_FIFO` for the loop and the log writer | 23.4% | 35.9% | The bidders' round trips got a 20 ms tail, probably because the loop preempts the tunnel. |
| `nice -15` for both | 23.4% | 22.9% | |
| Short scheduler time slices ([speed.md](speed.md)) | 0.63% | 0.55% | On four quiet machines. |
| 8 responses per poll in place of 64 | 23.4% | 24.7% | |
| Always pace the loop at 0.4 or 0.7 ms | 6.8% | 6.9% | |
| Delay updates to idle bidders by 20 ms, for fewer packets | 7.0% | 6.8% | |
| Stay with one bidder until another is 1 ms faster | 6.8% | 6.8% | |
| Avoid every bidder of a host when one is late | 7.0% | 7.6% | |
| A cell's bidders on 7 to 9 hosts in place of 2 | 12.1% | 11.7% | On one host: 23.4%. |

The serial collector with huge pages, on three of the six gateways, saved at most 8% of the loop's CPU time and paused for
5 ms three times a second.

No variant changed the ranking of the machines. With under 1% of their CPU time stolen by the hypervisor, most gateways had 0.05 to
1% timeouts; at 10% they had 11 to 37%. `gateway_timeouts_total{stage}` now shows the split in production.

### The caller's choice of gateway

Three policies alternated every 5 s.

| policy | timeouts | answered within 10 ms of arrival | busiest gateway, requests/s |
|---|---|---|---|
| Even | 12.2% | 94.6% | 7,800 |
| The faster of two (`load --routing latency`) | 4.5% | 98.2% | 12,300 |
| Weights that equalize latency plus a 50 ms cost per timeout (`experiments/GatewayBalancer.java`) | 4.4% | 97.7% | 15,700 |

The weights overload the good machines by as much as they relieve the bad ones, so the faster of two stays.

## Hedging

The first rule hedged after 4 ms, with a credit of 5% of requests and at most 128 at once. Ordinary jitter used up the
credit on most machines, so none was left when a bidder paused. The present rule has no credit: it hedges after 30% of
the deadline, once a request has waited twice the estimated latency of another bidder. A cell that is slow as a whole
then hedges 0.8% of its requests in place of 5%. Its timeouts equal those without hedging (7.0% and 6.9%). A factor of 1.5 with
a second bidder on another host gave 6.5% against 7.0% in one trial, and no gain in another.

One gateway and two bidders then served 20,000 requests/s on an eight-core machine, so 20 ms of a bidder's traffic is 200
requests. The table counts requests that failed or took over 10 ms at the gateway in the 200 ms after a signal. It omits
two of seven machines, which failed 10% or more of all requests whatever was done.

| signal | median | worst | trials within 200 requests |
|---|---|---|---|
| None, as a control | 0 | 872 | 24 of 25 |
| SIGSTOP | 0 | 220 | 24 of 25 |
| SIGCONT 2 s later | 0 | 724 | 22 of 25 |
| SIGKILL, slices reclaimed at once | 0 | 747 | 7 of 10 |
| SIGKILL, slices reclaimed over several ticks | 0 | 384 | 12 of 15 |

The worst trials were mostly a gateway's first, when its compiled code meets new branches. Reclaiming the slices of 40,000
campaigns, or issuing them, ran in cold code on the event loop. Both now handle 2,048 campaigns per tick; the last row was measured
with 8,192.

## Hosts per cell

Placement first gathered a cell's bidders on as few hosts as possible: two or three for twelve bidders. The row "On one
host" above was the warning. When one of two hosts [restarts](restarts.md), the cell depends on the other, however slow.

A cell now has at most a third of its bidders, rounded up, on one host, and gathers them within that limit. Twelve bidders
end on 3.5 hosts in the simulator. The cost is in a partition of a random tenth of the machines: a gateway that is cut off
takes one of its bidders with it with a probability of 31%, against 19 to 27%, and its money is then in doubt.

## Slow and silent bidders

An unused bidder's latency estimate decayed toward zero within 0.3 s. A bidder on a slow host therefore got the cell's whole
traffic several times a second, until its replies were overdue. The estimate now decays only to a baseline of about 16
samples. One request in 128 is also sent to an idle bidder, which keeps the baselines current and risks no bid.

The variants alternated every 2 s for 90 s, at 6,700 requests/s per gateway. No bidder machine was slow in that run. The
table has the timeouts that were waiting for a bidder.

| gateway's steal time | decay to zero | baseline | baseline, and a hedge at 1.4 times the other's latency |
|---|---|---|---|
| 0.8% | 0.22% | 0.11% | 0.06% |
| 4% | 0.20% | 0.14% | 0.09% |
| 10% | 0.32% | 0.57% | 0.46% |

The last gateway's own stalls decide its figures. The hedge factor is now 1.5 in place of 2, because estimates no longer
fall below the real round trip. It later [returned to 2](fleet-latency.md#kept).

A bidder whose oldest request was 5 deadlines old used to count as saturated. That gave `overload` when a cell's bidders
were cut off, and after a pause of the gateway itself. Such a bidder is now not routable, so a cell with no other answers
`unavailable` and fails `/readyz`. The silence is counted in ticks, of which a local pause is one.
