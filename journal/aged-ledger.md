# A year of history

`experiments/aged-ledger/AgeBackup.java` added a year to a backup of 40,000 campaigns: 42,773 audit files (4.5 GB, for hourly repricing),
and 364,544 pruned streams of 11,392 leases. Three replicas with 1.7 GB heaps, a gateway and two bidders ran on it, on four shared CPUs.
Each figure is from one run.

| operation | result |
|---|---|
| `wallet restore` | 271 s |
| `cluster up`, when every replica has the history | 22 s |
| A rollup | [Stalled the wallet](bugs/rollup-stalls-aged-wallet.md) |
| A backup, and a copy to an empty replica | [Neared or exceeded timeouts](bugs/long-history-exceeds-timeouts.md) |

After those fixes:

| operation | result |
|---|---|
| A backup | The first byte after 45 ms, and 4.4 GB in 214 s |
| `cluster up` with one empty replica | 392 s |
| `change-replicas --add`, at the same time | 467 s |
| Merging one rollup's bounds, outside a replica (median of 7) | 0.4 ms, against 53.6 ms before |
| The slowest read of the ledger in 48 s, with four replicas | 60 ms, against 99 ms before. The machine was busy, and the remaining delays were not traced |

A restored wallet commits nothing until a follower has copied the history, because the files are part of its Raft snapshot.
`RaftLogTest.commitsAfterRestoreWhileFollowersStillCopyHistory` shows this, and is expected to fail. Copying them in the background was not tried:
a majority would then acknowledge a restore whose history is on one disk.

No test shows the durations. They are the time to read, verify and write 4.5 GB, so a test would take minutes, and its result would depend on the machine.
