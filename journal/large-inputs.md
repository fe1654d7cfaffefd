# Large inputs

## Problem

Loading 4,000 campaigns with 5,000 domains gave other callers a p99 of 12 to 121 ms on busy machines, and 142 ms on an idle one with
32 CPUs. So it was not noise. Figures here are p99 in ms from single runs of `benchmarks/large-inputs` on such idle machines.

| window | threaded probe | new probe | collections and edits | and the match, three runs |
|---|---|---|---|---|
| `import-40000` | 21.9 | 11.1 | 6.6 | 6.6-7.6 |
| `load-domain-lists` | 142 | 15.1 | 8.9 | 8.7-10.0 |
| `edit-100-prices` | 7.0 | 51.2 | 6.2 | 8.0-9.9 |
| `pause-resume-100` | | 63.6 | 6.8 | 6.9-14.3 |
| `imps-and-segments` | 12.2 | | 11.2 | 3.4-3.9 |

Most of the 142 ms was probably the probe. Its 20 Python threads barely reached their rate, so each stall left a backlog: one more file
write per slow answer gave 5,678 ms. It now has one thread and 200 sockets.

## The bidder's collections

I suspected the wallet's disk writes and the gateway's collector. Aligning slow answers with safepoint logs and sampled thread states
showed the bidders instead. In a cell of two, each bid waits for both, because one is the witness.

- Young collections took 7 to 14 ms, against a median of 0.8, once the heap outgrew its touched 128 MB. A thread now populates 6 MB
  ahead of the old generation with `madvise`. It replaces the array that touched the initial heap, so an empty bidder has 155 MB
  instead of 250. A large `-Xms` would also commit memory ahead, but the heap could then never shrink.
- `HeapCompactor` took new campaigns for garbage, and paused for 59 to 85 ms, or 547 ms with 400,000 campaigns. Its limit now follows
  the index's estimate of its size.

Not fixed: one `fdatasync` of about 70 ms in each large import, probably behind RocksDB's flush on the shared disk. And generated
campaigns survive, so each young collection of their import takes 3 to 4 ms on all bidders alike. In `benchmarks/disturbances` the worst
second of the import had 10.6 before and 10.6 to 10.7 after, and 11.9 with four bidders in each cell.
`MissedDeadlineTest.bidsWithinDefaultDeadlineWhileImportDelaysSync` models that sync in the simulator, and is expected to fail. A test with a real
import would pass or fail with the machine's load.

## Edits

The targeting and the creatives now each have a revision, under the [rule for a body](catalog-deltas.md#edits-without-the-body). The price
is that a bidder keeps the terms of paused campaigns, as it does for ended ones. The ledger's entry still has the whole campaign.

## The match

128 impressions with 512 segments, in one process on a busy machine. The rows are cumulative.

| change | winners only, ms | with runners-up |
|---|---|---|
| Before | 2.5 | 6.6 (16) |
| The cursors' price bounds are in arrays | 2.8 | 5.4 (16) |
| The first deal's lists are looked up once per request | 2.0 to 3.7 | 2.2 (3) |
| The list with the highest bound is read first | 0.3 | 0.6 (3) |

The first two were guesses. A profile then showed that lists in ascending price were each read to their first candidate.

## After the published runs

The first published runs left four windows at the target of 10 ms. The [later figures](earlier-figures.md#large-inputs-in-release-020) are from
commit e995f45, with no steal time and a bid for every request of the other callers. Each column has three runs on an idle machine with 32 CPUs.

| window | earlier | e995f45 |
|---|---|---|
| `load-domain-lists` | **10.0**; 8.7; 9.1 | 7.4; 5.7; 7.9 |
| `edit-100-prices` | 9.9; 8.1; 8.0 | 4.3; 3.8; 4.7 |
| `add-100-creatives` | 7.1; 9.1; 9.8 | 2.7; 4.9; 4.3 |
| `pause-resume-100` | **14.3**; 6.9; 9.2 | 4.6; 4.3; 5.1 |

The two builds did not alternate on one machine, and the worst control window also fell, from 4.2-5.0 to 3.7-4.7. The changes between
them include the following, whose effects on the p99 were not measured separately.

- The first edits kept the gateway's loop busy for about 20 ms. It read every list to find its end, 100 lists in one step, in cold code. The
  targeting now has a length prefix, kept lists count towards a delta's size, and the warm-up edits a campaign.
- A delta now ends before it exceeds 96 KiB, so it has one long list instead of two. Indexing one takes about 1 ms.
- A list of one chunk is stored as that chunk. With 400,000 campaigns, a bidder fell from 457 MB resident to 426, or 418 after a restart.
  Of those, 51 MB are shared files and 43 MB are garbage. A full collection would reach 400 MB, but pauses for over 0.5 s.

## An unexplained failure

In one JVM that ran 808 tests, two deterministic tests got a wrongly joined campaign, and offsets that the bounds-checked reader cannot
return. The same classes passed in over 100 other JVMs with varied compiler options. The code read `(condition ? source : this).getPart()`
on two new objects, so I suspect C2's `ReduceAllocationMerges` in JDK 25.0.3, which has known defects. That was unproven then, and is [confirmed now](bugs/allocation-merges.md). The join no longer
selects between objects, and it checks its result. `conf/common.jvm` also turns that optimization off, at a cost that was not measured.
