Superseded by [admission in the workers](worker-admission.md), and by [routing by measured work](routing-by-measured-work.md) for the in-flight limit.

# Admission control

## Problem

Just past saturation, release 0.1.0's `overload` answers waited up to 5 s, and callers ran out of connections. It sent two of
them per poll, beside 32 bids. Once requests had their [kernel arrival times](bid-port.md), one that had expired in its socket
was answered at once, inside the read. So a gateway with a long backlog spent its whole loop on `timeout` answers.

## The limit of any policy

Over HTTP/1.1, a refusal needs the same read and the same `send` as a bid: about 12.5 of the loop's 20 µs. Let that ratio be
*r*. A saturated loop that is offered *x* times its capacity and answers everything has a goodput of (1 − *rx*) / (1 − *r*).
With *r* = 0.62, that is 67% at 1.2 times the capacity, and nothing from 1.6. Keeping 80% at 1.2 needs *r* ≤ 0.5. Beyond that,
only backpressure helps: a refusal that waits keeps its connection from bringing another request.

| refusals per admitted request | goodput of a saturated loop (calculated) | refusals wait from this multiple of the capacity |
|---|---|---|
| 1/16 (release 0.1.0) | 96% | 1.02 |
| 1/4 | 87% | 1.08 |
| **1/2** | 76% | 1.14 |
| 1 | 62% | 1.23 |

## Choice

- One refusal for two admitted answers, and at least two per poll. A loop with spare time polls often, so it refuses at once
  when the bidders or the disk are the limit. A cluster's peak goodput is below its loops' capacity, which favors the higher ratio.
- Expired requests share that rate.
- For the first 100 ms of a backlog, an `overload` answer is sent at its cutoff at the latest. Without that, the simulator's burst
  after a stall drained at two per poll, and its last answers missed the deadline. The rule is not applied to longer backlogs,
  because it would remove the backpressure. That is reasoning; its effect on a saturated gateway was not timed.
- Above 14,000 requests/s, a request is refused if its wait in the socket has left it less time than auctions currently take.
- The in-flight limit is unchanged. Its latencies now start at the kernel's arrival time.

Nine variants of the thresholds took turns every 2 s in one gateway at 58,000 requests/s: lateness at 6 or 7.5 ms, a higher
minimum limit, 64 responses per poll, 150 µs of reading, pacing while refusals wait, and others. Goodput ranged from 20,000 to
36,000 and fell in the order of the list, so the machine's noise decided it. None beat the defaults, and none was kept.
