# Receipt durability: local or quorum

## Problem

With local durability a bid is on its gateway's disk and in its bidder's memory. If both are unreachable, the cell's
money is in doubt, and P3 and P4 wait. Quorum durability commits each offer to the ledger first, which removes that case
and adds two round trips to every bid.

## Healthy cost

The machines and the workload are those of [on-demand grants](on-demand-grants.md#on-real-machines), with memory grants.
Runs alternated, at 9,000 requests/s. Goodput is correct answers within 10 ms at the caller.

| Deadline | Durability | Goodput/s | Requests with a bid, % | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 10 ms | quorum | 278 | 7.3 | 11.1 | 16.5 |
| 10 ms | local | 7,879 | 96.1 | 5.4 | 14.6 |
| 10 ms | quorum | 426 | 14.3 | 11.3 | 18.4 |
| 10 ms | local | 7,689 | 96.8 | 6.2 | 16.0 |
| 10 ms | quorum | 438 | 12.1 | 11.1 | 15.4 |
| 20 ms | local | 5,943 | 99.2 | 8.6 | 117 |
| 20 ms | quorum | 204 | 84.8 | 16.3 | 24.9 |
| 40 ms | local | 8,090 | 99.5 | 6.1 | 74 |
| 40 ms | quorum | 182 | 99.2 | 15.0 | 33.6 |

The first local run sent nothing, because its generator started late. The gateways were restarted shortly before the
runs at 20 and 40 ms; the cause of the local runs' high p99 there was not isolated.

## Under faults

From the [runs on real machines](fault-testing.md), at 5,000 requests/s:

| Fault | Durability | In doubt | Reports refused | A budget spent to its end after | Presumed |
|---|---|---|---|---|---|
| A gateway and 2 of 3 bidder machines cut off for 14 s | local | 1,581 USD | 12.3 s | 14.6 s | 0 |
| The same and the leader, for 12 s | quorum | 0 | 0.37 s | 1.6 s | 0.13 USD |

The local cell kept bidding for 10 s. The quorum cell answered `timeout` for 10 s while it still passed `/readyz`, so a
caller that routes by readiness alone lost a third of its requests for that long. Such a cell now fails `/readyz` after
2 s plus one deadline. The first attempt used the fence timeout, and simulator seed 367 showed that a slow election then
made gateways unready.

## Choice

Local is the default: on a 3 ms network quorum durability adds 9 ms at the median, and leaves 5% of the goodput. Choose
quorum if the deadline can be 40 ms, or if the network is much faster, and if stale reports during a partition cost more
than that.
