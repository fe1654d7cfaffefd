# A wallet's resident memory grew by 15 to 20 MiB a minute

**Evidence.** One replica under `benchmarks/wallet-ceiling --cells 4 --bidders 16 --rates 50000` grew from 1,949 to 2,114 MiB in 11
minutes. The JVM's native memory tracking accounted for 6 MB of the growth in 2 minutes, and the heap was constant. The rate
was about that of the Raft log, 0.2 MB/s.

**Cause.** RocksDB's write buffers. JRaft asks for 64 MiB, and then calls `optimizeLevelStyleCompaction`, which overrides that
with up to six buffers of 128 MiB and flushes none before two are full. A snapshot does not free them, because a truncation only adds a
tombstone. So the growth had a limit, of 256 MiB or, with a slow disk, 768 MiB, but no soak had run long enough to see it.

**Fix.** Up to four buffers of 16 MiB, each flushed by itself. More entries now reach a table file before their truncation, which
costs a background write of at most the log's size.

**Result.** Three replicas with the same load and a smaller heap, for 31 minutes on shared CPUs, in MiB:

| minute | 3 | 9 | 15 | 21 | 27 | 30 |
|---|---|---|---|---|---|---|
| First replica | 673 | 680 | 685 | 690 | 694 | 696 |
| Second | 629 | 633 | 634 | 637 | 641 | 643 |
| Third | 622 | 627 | 628 | 628 | 629 | 630 |

The remaining 0.3 to 0.9 MiB a minute was not traced. The soak had synthetic cells, so it stored no receipts.
