# The audit archive

**Problem.** Each audit entry held the whole campaign, in the heap and in every snapshot. After 70 budget edits of 2,000
campaigns with 15 KB of creatives, a wallet with a 2 GB heap could not restart.

| option | verdict |
|---|---|
| Only differences, still in the snapshot | 14.6 million entries a year outgrow 40,000 campaigns |
| A store that replicas fetch from each other | A second replication protocol, and a voter could lack history |
| RocksDB checkpoints | Files differ between replicas, so every snapshot install copies all history |
| Immutable segments with deterministic boundaries, hard-linked into Raft snapshots | Chosen: Raft copies only those that a follower lacks |

Only the last was built. One run, with one wallet on three shared CPUs, 40,000 campaigns and 365 CSV imports of all budgets:

| | first | after 14.6 million edits |
|---|---|---|
| Live heap after a restart | 45.6 MB | 42.0 MB |
| Rewritten snapshot file | 5.4 MB | 4.8 MB |
| Restart until ready | 14.0 s (while other clusters started) | 5.7 s |
| Archive | 3.7 MB in 4 files | 115 MB in 1,787 files |

Reading one campaign's 366 entries took 0.7 s. The case above stays at 58 to 59 MB of heap and a 7 MB snapshot.
The cost: a replica with an empty disk copies the whole archive before it is ready.

**Repeated on idle CPUs**, with three restarts each: ready after 3.8 to 4.6 s at first, and 4.0 to 4.6 s after the year. The live
heap went from 49 to 45 MB, and the snapshot from 5.5 to 4.7 MB. An earlier repetition that shared its CPUs with a build took 8.8 to
9.6 s after the year. A backup of 4.5 GB (3,000 campaigns of 1 MB) took 195 s, and its restore 149 s. With 600 MB of creatives the
snapshot stayed at 152 MB through two price edits of every campaign, and an empty replica was ready after 16 s.

**Damage.** Verifying every file at the start would make the restart time grow with the archive, so a background pass reads
one file a second and raises an alert. A read or a backup that meets a damaged file fails and names it. The repair is
manual, because a file has the same name and rows on every replica and `cp` suffices.
