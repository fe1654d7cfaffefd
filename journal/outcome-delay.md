# How long an outcome exists only in the gateway's memory

**Problem.** After `kill -9`, 111 of 140 presumed bids that callers had received stayed uninvoiced ([presumed-confirmation.md](presumed-confirmation.md)).

**Decision.** No change. A crash leaves about 0.8 ms of the gateway's bids uninvoiced. Two ways to shorten that slow the bid path, and the third needs a new recovery path.

## Why an outcome waits

A bid is invoiced if its outcome reaches either the log or the bidder.

- **The log** gets outcomes with the next receipts, or after a tick of 10 ms without a sync. The writer's thread may then still be in the previous sync.
  A poll requests its sync before it sends its responses, so their outcomes never join that block.
- **The bidder** gets them with the next batch of requests, or 2 ms after the previous batch.

Both wait for the next batch, so both usually lack the same outcomes.

## Measurement

`experiments/outcome-delay/probe.patch` times each sent outcome until its `pwrite`, and until the flush to the bidder. The mean of the earlier of the two, times
the bid rate, is the expected number of received and uninvoiced bids after a kill at a random moment. `measure.py` rotates the variants every 4 s under one open-loop load:
7,800 requests/s, of which 97% got a bid without timeouts; 2,000 campaigns; one gateway, two bidders, three replicas and the generator on four cores of a busy machine.

Each cell has the second and the third round. In the first, the gateway was cold and the cores were contended: 2 to 74% of requests timed out, and today's code waited 1.8 ms.

| variant | until the log, µs | until the bidder, µs | until either, µs | uninvoiced bids per kill (computed) | batches/s | syncs/s | gateway CPU, µs/request | bidder CPU, µs/request |
|---|---|---|---|---|---|---|---|---|
| **Today** | 1,269; 1,027 | 1,072; 916 | 835; 578 | 6.3; 4.4 | 686; 638 | 624; 624 | 67; 55 | 36; 31 |
| Sync outcomes after each poll | 387; 127 | 1,068; 877 | 351; 124 | 2.6; 0.9 | 699; 638 | 1,179; 1,234 | 71; 63 | 38; 29 |
| Send them to the bidder after each poll | 804; 666 | 175; 90 | 175; 90 | 1.3; 0.7 | 1,250; 1,132 | 867; 848 | 69; 61 | 42; 37 |
| Send them after 0.5 ms, not 2 | 807; 638 | 375; 154 | 340; 146 | 2.6; 1.1 | 1,079; 1,354 | 962; 1,313 | 63; 61 | 37; 38 |
| Write them to a separate file after each poll, with no sync (cost only: nothing reads it) | 86; 69 | 957; 883 | 86; 69 | 0.6; 0.5 | 649; 635 | 634; 623 | 67; 51 | 37; 29 |

CPU time varied more between rounds than between variants, so the counts of batches and syncs are the better measure of cost. In two other runs, today's wait was 0.74 to 0.92 ms.

Real kills with closed-loop callers agree in magnitude: 8 uninvoiced bids in three kills, and 44 in five kills of release 0.3.0, counted after the upgrade.
After three pauses past the fence, no received bid stayed presumed.

**Wrong guess:** that 111 of 140 shows a long wait. That share omits the bids that bidders already knew as sent, which are never presumed. It is 18 bids per kill at 20,000 bids/s, or 0.9 ms.

## Why none was kept

| variant | reason |
|---|---|
| A sync of their own | It doubles the syncs, and the next receipts wait behind it. At 15,000 requests/s it had more timeouts than today's code in three of three rounds (4 to 19% against 2 to 7%) |
| Earlier to the bidder | It also covers a lost machine, and lowered the mean latency here. But it sends the open batch early, which nearly doubles the batches and adds a third or more to the syncs |
| An unsynced block in the log (not built) | `LogEnd` tells a torn write from damage only because at most one write is unsynced. The writer's thread is also blocked during a sync |
| A separate file | It shortens the wait about ninefold at no measurable CPU cost, so start here if a few bids per crash matter. See below |

The separate file helps only if the process dies and its kernel survives. It still needs:

1. A write that cannot block the event loop while the disk stalls.
2. A way to the ledger after the restart. Appending to the old log is unsafe: after a rollback of the disk, a backup can have another block at that position.
3. To follow the responses. HTTP/2 and pipelined responses are flushed after the poll, so an outcome that is written in the poll can invoice a bid that never left the process.
   From reading the code, a batch that leaves for the bidder in the same poll has that window today. Sending outcomes after each poll would open it for every such response.
