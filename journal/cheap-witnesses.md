# Cheaper witnesses

## Problem

With an [embedded bidder](embedded-bidder.md), three witnesses copy every offer of a cell, and do nothing else. The aim was
0.5 µs per request for each. A witness appended each offer by itself, decoded each outcome into an object, and moved its
buffer at each release. The bidder encoded a batch once for each witness.

## Changes

- A batch is encoded once, and witnesses that are equally far share it.
- A witness appends the message to one array, releases whole batches, and decodes only for a report. It allocates nothing per offer.
- A witness of an embedded bidder acknowledges on the connection of the copies. Each packet then also carries TCP's
  acknowledgement, and neither end clears `TCP_QUICKACK` for each message.
- A poll without new offers does not visit the witnesses.

Rejected without a measurement: keeping the received arrays. A bidder's young generation has 5 MB, so they would all be promoted.

## Result: the aim is missed

One witness's CPU time per request at 30,000 requests/s, with the cluster and the generator on 4 CPUs of a busy machine, in three
alternating runs. The second build also has the gateway's workers, and still clears `TCP_QUICKACK`.

| build | µs per request | wake-ups/s | young collections |
|---|---|---|---|
| Before | 1.88, 2.12, 1.88 | 620 | 0.017 µs per request |
| After | 1.80, 2.29, 1.69 | 680 | None visible |

That is within the noise. **The guess that work per offer mattered was wrong at this rate.** A batch costs about 80 µs there,
and its offers little of that:

| part of a witness's profile | share |
|---|---|
| `epoll_wait`, mostly the wake-up of an idle virtual CPU | 30% |
| Sending the acknowledgement, with the loopback delivery to the gateway | 26% |
| Decrypting | 10% |
| Reading the socket | 7% |
| The poll after the message | 6% |
| Keeping the batch | 4% |

The cost per request therefore follows the size of a batch. On an idle machine at 110,000 requests/s on 8 CPUs, each witness
took 0.87 µs, and the three sends took 0.9 µs of the cell's thread.

## Three witnesses, or two and a standby

`experiments/standby-witness.patch` sends offers to two witnesses, as a standalone bidder does. Three alternating runs at 25,000
requests/s, on the same shared CPUs:

| offers go to | µs per request of all three | p50, ms | answers within 10 ms |
|---|---|---|---|
| All three | 12.9, 12.6, 13.3 | 3.05, 2.30, 3.24 | 96.0%, 95.1%, 94.8% |
| Two | 9.9, 10.8, 9.6 | 2.41, 3.16, 2.37 | 97.0%, 96.0%, 97.6% |

The standby saves 22% of the witnesses' time, which would be 0.6 of 54 µs at 110,000 requests/s, and its latency was no worse here. All three
are kept because a stall of one must cost no request. A standby takes over after 2 ms plus up to half the deadline under load, and must
first get all retained offers, which are megabytes at that rate. That loss was not measured.

Not built: a third witness that gets every fourth batch. It would save nearly as much, and have little to catch up on.
