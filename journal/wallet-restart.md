# A wallet's restart after a power loss

## Problem

After the [power loss of the whole fleet](full-fleet.md#faults), the replicas took 10 s to have a leader, and reports were refused for 12 s.
The fleet's logs are gone. Three replicas with 253,000 campaigns, killed under 250,000 bids/s from 32 synthetic cells and 25 s after a snapshot,
took 8.8 s to log a leader. **They shared four CPUs of a busy machine**, as in all figures of the next table.

| step | CPU time of one replica, before | grew with | after |
|---|---|---|---|
| The JVM, options and certificates | 0.9 s | | 0.9 s |
| RocksDB's recovery: once to verify the log, and once to open it | 0.7 s for 230 MB | All that was written, up to 1 GiB | 0.2 s |
| The snapshot | 0.6 s | The catalog | 0.5 s, during the election |
| Probes, the vote filter and the election | 0.7 s of wall time | | The same |
| Replay, on the ledger's thread | 1.8 s | Load, times up to 30 s | 0.7 s for the 7 s since that run's snapshot |
| **Wall time until the leader** | 8.8 and 8.7 s | | 6.0, 6.2 and 5.8 s |

The election itself was never slow: a replica logs that it leads only after the replay. The vote filter was a wrong guess.

## Changes

- **RocksDB kept every write-ahead log.** It deletes one when all column families have flushed it, and JRaft's family of configurations never fills a buffer.
  Only JRaft's limit of 1 GiB forced a flush. Short tests never showed this. The fleet had run for 22 minutes, so it probably read several times as much as the
  reproduction. The limit is now 32 MiB.
- **`SnapshotTrigger` writes a snapshot after each 16 MiB of entries**, about 1 s of replay. It then pauses for four times that snapshot's duration, so with a
  large catalog under very high load the replay is bounded by that pause instead. At 250,000 bids/s, a snapshot is written every 11 s instead of 30.
- JRaft keeps only the entries after its second newest snapshot, so a follower whose download took longer than two of them would never catch up.
  `LogRetainer` hides the additional snapshots from the log, which is as long as before.
- **At the start, the ledger's thread decodes the snapshot** while Raft connects and votes. Everything else on that thread is queued behind it. A snapshot
  from the leader is still decoded on Raft's thread, because the replica then serves requests.

| not done | why |
|---|---|
| Skip the validation of replayed reports | Its result is part of the state, and it mostly takes cache misses that the rest would take instead |
| A shorter interval for all snapshots | An idle wallet would rewrite its catalog, and the log would be too short for a download |
| Store the catalog in files that snapshots link to | Snapshots would cost a tenth, and could be that much more frequent. It is a change of format, and the next step |
| Build no index of revisions while decoding | Saves about 0.05 s, but the codec's contract test compares that field |

The gateways' part of the recovery is unchanged. Closing each old lease visits every campaign, which took 2 s in all on the fleet.

## Results

`WALLET_CPUS=4 benchmarks/wallet-ceiling --kill-all` on a 32-core virtual machine, from the launch until all three replicas are ready. The page cache was
warm. The old code was not run there. A third run of each timed out before the kill, while the host starved the machine.

| cells | campaigns | bids/s | seconds |
|---|---|---|---|
| 32 | 253,000 | 250,000 | 3.9 and 3.7 |
| 256 | 400,000 | 1,000,000 | 6.3 and 5.4 |

So a restart still grows with the catalog and, once the pause limits the snapshots, with the load. The fleet's power loss was not repeated.
The additional snapshots probably cost [up to 0.25 GB](wallet-ceiling-0.4.md#final-results).
