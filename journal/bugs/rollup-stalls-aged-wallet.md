# Each rollup stalled the wallet of an old cluster

**Found by** a code review, by a model.

**Symptom.** With 365,000 streams in its history, the wallet answered nothing for 51 to 99 ms every 15 s, so grants missed their deadline.

**Cause.** The ledger has a bound for each stream that ever bid. Each rollup, prune and late receipt rebuilt all bounds in a tree, on the wallet's event loop.

**Fix.** The sorted list is searched, and only its changed pages are copied. No stored byte changes.

Deleting the bounds of closed streams was rejected. A bound keeps a copy on a late disk from being counted twice, and the bounds fit the heap.

**Test.** `AgedLedgerTest.appliesRollupAndPruneWithoutCopyingEveryBound`. [A year of history](../aged-ledger.md) has the run on processes.
A second run had one replica with those streams and no audit files, and read a spend report every 5 ms for 62 s. Before the fix, the four slowest reads took 44 to 71 ms,
and were 15 to 16 s apart. After it, the slowest took 20 ms and the next 14 ms, with no period. Each figure is from one run.

**Cost.** None known.
