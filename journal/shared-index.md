# One campaign index for all workers

## Problem

A gateway's workers match requests while its cell's thread puts campaigns and refused prices. The prototype gave each worker
an index of its own: 30 MB and 0.5 s of indexing each for 40,000 campaigns, ten times that for 400,000, and each could lag the
others. The index was single-threaded throughout. A match wrote its caches into it: filter results, chunk bitmaps, and even a
step counter in the signatures' dictionaries.

## Options

Only the last was built. The others were rejected by analysis.

| option | assessment |
|---|---|
| A read-write lock | Each request writes one shared cache line twice, and a descheduled reader stops the cell's thread. |
| Two copies that swap roles | Twice the memory and twice the indexing. The writer still waits for the slowest reader. |
| Copy on write, with no validation | A price edit moves a posting. A reader can pass the new position before the edit and the old one after it, and miss the winner. Each posting would copy up to 2 KB. |
| Versioned postings with epochs | Exact and wait-free, but a posting grows by a quarter, and removal needs a second, deferred pass. |
| **A sequence lock** | A read writes nothing shared, and the index is edited in place. A conflict repeats the match, but not the parse. |

## The sequence lock

- Decoding, hashing and interning, about half of a put, happen before the lock.
- A reader can see any mixture of states. The JVM turns that into an exception at worst, which counts only if the version is
  unchanged. `WorkCounter` bounds every loop, and the cursor compares the version before each candidate.
- Every cache moved to `CampaignSearcher`, and is keyed by a serial number that a repeated match changes. The writer keeps the
  chunk bitmaps current, which readers used to build.
- A refused price takes the lock too. Without it, a campaign that is refunded between the search for a winner and the search
  for an exhausted match would turn `budget` into `no-match`.
- After three conflicts a reader takes a hold, once per request. The writer waits at most 0.5 ms, and then revokes all holds,
  so a descheduled reader costs it 0.5 ms once. A match that outlasts its hold during continuous writes ends at its deadline.
  A worker then passes the request to a bidder.

`ConcurrentSearchTest` has three readers beside a writer that never pauses. Each answer, with all its runners-up and revisions,
must equal the brute-force answer at one instant during its read. It fails without the validation.

`experiments/matching/ImportLatency.java` times one reader while the writer replaces campaigns without a pause, at 9 to 12 µs
each. Two rounds on shared CPUs, in µs with parsing:

| candidates | writer | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 1 | idle | 5.0; 4.9 | 16; 16 | 49; 51 |
| 1 | busy | 8.3; 10.3 | 40; 49 | 71; 79 |
| 16 | idle | 9.2; 11.6 | 46; 55 | 81; 96 |
| 16 | busy | 35; 42 | 92; 123 | 140; 201 |

So the tail stays far below the deadline, but **a match costs two to four times as much for as long as the writer is saturated**.

On a real cluster, **the target of 99.5% good answers during an import is not shown**. With all nine nodes on three shared CPUs,
eight of them index at once and saturate those CPUs: 47% of 10,000 requests/s were good during an import of 40,000 campaigns.
`experiments/matching/measure` runs that case on a machine that is large enough.

## A mistake

The first version dropped the cache of slots with equal creative filters, and searched the chunk in each match. All tests
passed, and a catalog whose top 10,000 campaigns are blocked by `bcat` took 109 µs instead of 20. The writer now keeps those
masks, at 1.5 KB for each chunk of a long list, and that case takes 18 µs against 19.
