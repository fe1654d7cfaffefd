Superseded in part by [workers](../workers.md), which now hold a blocked bid and send the delayed refusals before it.

# Pipelined bids were charged, and then waited behind refusals

## Problem

HTTP/1.1 answers in request order. A saturated gateway [defers its refusals](../admission.md) without a time limit. A later bid of the same
connection passed its deadline check, was charged, and then waited behind the refusal. An earlier request with a longer `tmax`, or one that
still waited for decompression, had the same effect. The check looked at the clock, but not at whether the response could be written.

## Options

| option | verdict |
|---|---|
| Refuse every request that arrives behind a deferred refusal | A caller whose pipeline is never empty would get no bid during overload |
| Send a refusal as soon as another request follows it | Removes the backpressure for all pipelining callers, whether or not a bid waits |
| Wait uncharged behind the refusal | Correct, but the auction and the sync are wasted whenever the refusal is late |
| **A stored bid sends the refusals before it, waits uncharged for earlier auctions, and is void at its cutoff** | Chosen. The refusals share the bid's write |

Only the last was built. A blocked request is checked at each poll. A wake-up from the connection would be cheaper, but calls back into the
cell, and could queue a request that had meanwhile started a second auction. Requests of one TCP segment have equal arrival times, so the
timer queues break ties by the order of admission; otherwise a bid could expire just before the request that blocks it.

## Result

One gateway with a deadline of 100 ms and three bidders on 6 shared CPUs. 1,000 connections with 32 outstanding requests each overload it
for 20 s, and a probe pipelines up to 8 requests on 16 connections. Alternating runs:

| | before | after |
|---|---|---|
| The probe's bids later than 200 ms | 1,383 of 1,843; 441 of 2,747; 944 of 2,243 | 0 of 1,509; 0 of 3,460; 0 of 4,464 |
| The probe's slowest bid, ms | 520; 297; 425 | 65; 62; 100 |
| Bids of a second probe without pipelining, all in time | 461; 546; 435 | 111; 358; 639 |
| Bids charged to the overloading caller, millions (last two runs) | 3.5; 3.0 | 2.5; 2.0 |

The last row is the cost: refusals leave sooner, so a closed-loop caller offers more, and the loop spends more time on refusals. How many of
the earlier bids were in time for that caller was not measured. A caller that does not read its responses still delays charged bids, within
the limit on unread bytes: the kernel's buffers hide that delay from the gateway.

## An outcome could precede its response

Found by reading: pipelined and HTTP/2 responses share a write at the end of the loop's iteration, and the outcome `sent` was recorded before it.
The frame to the bidder, or the log's writer, could win that race, and a kill in between would invoice a bid that never left. The pipeline now
writes the responses of a batch, and then records their outcomes. Writing each bid at once would be simpler, but costs HTTP/2 a system call per bid.
The kill itself was not reproduced: the window is microseconds.
