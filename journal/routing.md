# Routing and hedging

## Problem

On rented virtual machines, at 7,800 requests/s per gateway with 10 to 13 bidders each, 12-17% of requests ended as
`timeout`. The guess was that slow bidders caused them, and that routing or hedging would remove them.

## Measurement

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

## Choice

The fastest of all bidders: its round trip is about 5% shorter, and it is the simpler code. Hedging without a limit adds
load exactly when the gateway is slow. The limited hedge gains nothing on a healthy cell, and stays because it answers
the requests that a paused bidder holds.
