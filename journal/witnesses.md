# Witnesses

## Problem

With two copies of each bid, the loss of a gateway and one of its bidders left the cell's money in doubt: 23,100 USD and
39,971 of 40,000 reports, for 0.08 USD of real bids. A partition of a random tenth of the machines did this about 70% of
the time. [Quorum durability](receipt-durability.md) avoids it, and leaves 5% of the goodput at 10 ms. In a C probe, a third
copy on another bidder cost 0.6 ms at the median and 2 points of answers in time.

## Design

Each stream has `W` witnesses, of which `A` must acknowledge an offer before its bid is sent. After a fence the bidder
closes the stream, or else any `W - A + 1` witnesses do.

| question | choice | reason |
|---|---|---|
| Who selects witnesses? | The gateway. Its report asks for a successor stream, and the ledger commits it. | It knows within 200 ms which bidders answer. The leader hears nothing from a serving bidder. |
| Who dials? | The witness, with the sequences that it has. | A reconnection and a late start are then the same case, and the bidder needs no witness list. |
| How does a successor start? | On the same connection, continuing the sequence numbers. | Slices, outcomes and releases name no stream, so they are untouched. |
| A stream before its first witnesses | It gets no requests, and a fence closes it at once. | Otherwise each join had a window without witnesses. It costs one more closed stream per join. |
| When are witnesses asked? | 300 ms after the fence, and their reports are kept apart from the bidder's. | The bidder knows more outcomes, so one lost gateway presumes no more than before. |
| Receipts of reported offers | The gateway reports an offer only when the backup, or the bidder and `A` witnesses, have its outcome. | The model stores such offers without an outcome, which would need a fourth kind of receipt. This way every one is confirmed. |
| A restarted gateway's log | Used only when no quorum of witnesses is in contact. | It is the weaker evidence. |

Two races are not in the model. A bidder learns of a successor from its gateway, so a deposed leader can see a stream id
that it never committed, and must not release it. And a bidder can report a successor as empty before the switch arrives,
so it must refuse that switch. `WitnessScenarioTest` has both, and the model's six counterexamples. Of the 15 mutations,
random seeds catch 8 within 1,200 seeds, and those scenarios the other 7.

One of 100,000 seeds found an uncharged bid. A witness dialed its dead bidder again and reached the next incarnation, which
emptied the copy with a release of its own, unrelated stream. Every message to a witness is now bounded by the stream that it named.

One of 204,000 seeds found a copy that was never released. The bidder's end of the connection had closed without a reset, and
the stream got no further offer, so the gateway saw no lag. A witness that holds offers now dials again after 2 s without a
message, and keeps its copy. Pings would also detect this, but would add packets to every idle witness connection.

### Rejected: changing the witnesses of a running stream

The first version kept the stream id. New witnesses copied the retained offers, and the gateway required acknowledgements
from both the old and the new set until the change was committed. It passed 600 fault seeds, and needed no second
stream in the gateway. It was replaced because the exhaustive model covers successor streams, and does not cover it.

## Cost

32 gateways and 400 bidders on shared virtual machines, at 250,000 requests/s; one run each. There a packet costs
about 50 µs of tunnel CPU at each end.

| version | answers in time | packets/s per bidder machine |
|---|---|---|
| Relay | 91% | 960 |
| 0.1.0 | 57% | |
| `W = 0` | 76% | 920 |
| `W = 2, A = 1`, every batch to both witnesses | 38% | 4,100 |
| `W = 3, A = 2`, every batch to all three | 26% | |
| `W = 2, A = 1`, after the changes below, in a later run | 53% | 2,000 |

The probe's 2 points were a wrong guess for the product. Each batch cost two copies, two acknowledgements, and a TCP ACK for
nearly each of those, because Linux does not delay ACKs on a connection that only receives. Three changes were made together:

- Only `A` witnesses get offers. Another takes over when it would be 2 ms faster, and first gets the retained offers.
  Safety needs no more: a witness that has nothing reports nothing. This gives up the faster of two witnesses on each batch.
- Outcomes travel alone only after a tick without offers.
- Receivers clear `TCP_QUICKACK`, which halves the ACK packets.

One cell of four bidders on three shared cores, at 7,500 requests/s over loopback; one run each:

| version | packets/s at the bidders | bidder CPU per request | p50 |
|---|---|---|---|
| `W = 0` | 1,462 | 31 µs | 2.83 ms |
| `W = 2`, before | 8,786 | 57 µs | 2.85 ms |
| `W = 2` | 4,572 | 49 µs | 2.94 ms |
| `W = 3` | 7,506 | 58 µs | 2.85 ms |

Witnesses were first spread evenly over a cell's bidders. The oldest are now preferred, so that few processes have to compile
the witness path; that gain was not measured by itself.

Not built: a copy from the gateway, which needs no ACK packets but adds a round trip after the offer.

## Wide failures

`bin/simulate fleet` has 5 replicas, 32 gateways and 50 machines with 8 bidders each. It cuts off 9 of the 87 machines.

| witnesses | partitions of 1,000 with money in doubt or stale reports after 5 s |
|---|---|
| None | 707 |
| `W = 2, A = 1` | 106 |
| `W = 3, A = 2`, one limit of bidders per host for all cells | 31 |
| `W = 2, A = 1`, a limit for each cell | 99 |
| `W = 3, A = 2`, a limit for each cell | 21 |

About 7 in 1,000 cut off a majority of the replicas, which no witness helps. With one limit, most cells of `W = 3` spanned 5 to 7 hosts. A
limit from each cell's own size puts over half on 4, and lowered the computed share from 1.6% to 1.2%, without the replicas'.
Preferring witnesses on the hosts with most of the cell's bidders changed it by less than the seeds do, and was dropped.

A paused witness was first detected by comparing last contacts. In the simulator the worst cell then sent no bid for up to
387 ms after a quarter of the bidders paused, because successors were given witnesses that were paused too. Counting 100 ms from
an unanswered heartbeat gave at most 228 ms in 200 seeds, and 29 ms after kills. On real processes, with three of a cell's
four bidders failed, it was 116 to 153 ms in five pauses, and 51 ms in one kill.

## Presumed spend

Simulated means of 30 seeds, at 4,000 requests/s and a deadline of 10 ms:

| one gateway is | offers presumed, 0.1.0 | with witnesses |
|---|---|---|
| paused | 10 | 8 |
| cut off | 10 | 9 |
| cut off from the wallet only | 0 | 0 |
| able to send, but not to receive | 230 | 269 (268 with `W = 0`) |

The last row is an upper bound, because the simulator has no congestion window.

### Flapping

70 s of flapping had presumed 18% of one budget. That run's setup is unknown. Here a gateway fails for 1.2 s in every 2.5 s, 28 times.
Each fence presumes the offers in flight, so the sum grows with the fences and not with the budget. Two things enlarge it:

- An unfunded offer is presumed against every candidate, and a cell's offers are often unfunded just after it gets a new lease. A
  2 USD campaign that was always the runner-up, and never won, lost 6% in simulated pauses of 0.1.0.
- A gateway that sends but does not receive keeps dispatching for five deadlines. That campaign then lost 46%.

With Zipf traffic on real processes, the worst campaign lost only 0.7% in 0.1.0, and 0.3% with witnesses.

Spend never decreases, so a returning gateway cannot correct it. Instead the wallet gives no bidders to a gateway from its third fence in
a series until 10 s after the last, unless that would stop most cells. The price is that gateway's bids between its failures.

| 28 failures | offers presumed, 0.1.0 | before the hold-down | with it | the runner-up's loss, 0.1.0 and now |
|---|---|---|---|---|
| Pauses | 277 | 263 | 31 | 6.3%, 0% |
| Lost inbound packets | 6,460 | 13,016 | 1,277 | 46%, 0.2% |

`experiments/PresumedSpend.java` repeats these comparisons with three gateways and nine bidders. Means of 30 seeds:

| fault | offers presumed by one: 0.1.0, 0.2.0 | by 28 | the runner-up's loss from 28 |
|---|---|---|---|
| Kill | 10.2, 8.8 | | |
| Pause | 10.2, 8.8 | 266, 27 | 5.2%, 0.08% |
| Partition | 10.0, 9.0 | 274, 27 | 6.1%, 0.08% |
| Lost inbound packets | 226, 256 | 6,354, 773 | 29%, 0.6% |

The cost on real machines is in [fleet.md](fleet.md#comparisons) and [fleet-latency.md](fleet-latency.md#witnesses).
