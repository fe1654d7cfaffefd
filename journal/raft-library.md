# The Raft library

## Problem

The wallet needs a replicated log that syncs before it acknowledges, fails over well inside the 2 s allowed to a spend report, reads linearizably, and repairs a replica that returns with an empty or old disk.

## Options

Prototypes with a counter as the state machine: three processes on loopback, 8 CPUs of a shared machine, fdatasync 0.3 ms, one run of 5-10 s per figure.

| | SOFAJRaft 1.4.1, own transport | SOFAJRaft, Bolt, entry checksums | Ratis 3.3.1 | MicroRaft 0.9 |
|---|---|---|---|---|
| 1,000 entries/s of 5 KB, p50 / p99 ms | 1.2 / 1.9 | 1.2 / 1.9 | 2.8 / 8.2 | 1.0 / 1.9 |
| Maximum entries/s of 100 B; 5 KB; 100 KB | 311,000; 31,600; 1,650 | 219,000; 16,500; 680 | 6,700; 7,300; 1,300 | 80,000; 41,000; 1,290 |
| Failover after `kill -9`, ms | 309-755 | 328-807 | 326-607 | 437-476 |
| Stale reads from a resumed leader | 0 of 10 | 0 of 10 | 2 of 10 | 0 of 10 |
| Follower with an empty or old disk | repaired in 0.4-0.9 s | repaired in 0.3-1.2 s | not in 10 s | not in 10 s |
| Commits lost to an old disk | 0, with the vote filter | 1,026 | 1,027 | 1,012 |

Aeron Cluster 1.51.0 was only read: it does not sync by default, and no membership change or TLS was found in it.

## Choice

SOFAJRaft on the cluster's mutual TLS transport. It alone repaired a regressed follower, and owning the transport gives the [vote filter](vote-filter.md) a place. It cannot run in a deterministic simulation, so the protocol depends only on the `ReplicatedLog` port, and `RaftLogTest` uses real sockets and disks.

| setting | reason |
|---|---|
| `syncMeta` on | By default the term and vote are not synced. |
| Election timeout 250-400 ms, heartbeat 50 ms | The default is 1-2 s. |
| Append buffer 4 MB | With 5 ms added to each sync, the default reached 475 of 1,000 entries/s of 100 KB. |
| At most 16 MB uncommitted | A prototype had a false election with 50 MB. |
| Window of 64 requests of 16 KB per follower | The default of 128 MB let a [catch-up](failover.md) cause elections. |
| Entry checksums off | They halved the throughput of large entries. RocksDB and TLS have their own. |
| Shared timers | Each unshared timer is a thread that wakes every millisecond. An idle replica used 5-11% of a core in its first two minutes, compiler included; the prototype used 13-25% just after a start and 6-10% later. |

## What had to be added

- **Sequence numbers.** JRaft's source shows that it can refuse one task and accept the next: when its disk queue is full, and after a failed leadership transfer. The wallet leader matches commits to continuations by order, so a gap would misattribute money. Bounding the uncommitted entries is not enough, because followers can commit while the leader's own disk queue fills. Each entry now carries its number in the term, replicas ignore entries after a gap, and the leader steps down.
- **A leader refuses pre-votes.** JRaft dates the leader's lease by its slowest live follower, so by its source it can grant the pre-vote of a follower that was paused for about 300 ms. With the refusal, eight follower pauses of 0.26-4 s and a restart left the term unchanged.
- **A majority check for membership changes.** The first version used JRaft's list of live peers. A test then removed a live replica beside a dead one and lost the quorum, because a new leader counts every peer as alive for one timeout. The check now probes.
- **Proposals are bound to a term.** At first an admin write failed with 503 in each unplanned election. A client's retry succeeded 371-459 ms after `kill -9` of the leader (3 trials), and only 3.1-4.1 s after SIGSTOP (5 trials), because the forwarded request hung. After SIGTERM the first attempt succeeded, in 127-152 ms. Now a read barrier in a later term proves that a proposal is lost, and the replica repeats it. A test covers this; the times were not measured again.
- **Streamed snapshots.** A snapshot was one byte array, 43 MB for 40,000 campaigns. The audit log only grows, so every replica would have halted at 2 GiB. It is now one Zstandard frame, written in synced blocks of 1 MB.
- **RocksDB's native library** is deleted as soon as it is loaded. Before that, each start left 13 MB in the temporary directory.

A write failure, injected with a file size limit, stopped the leader with status 70 and a message that names the directory and its free space. The other two replicas continued.

## Defects of JRaft 1.4.1

- It handles SIGUSR2, which HotSpot uses to suspend threads, so Flight Recorder had no execution samples. Our `SignalHelper` precedes JRaft's on the class path. Restoring the handler afterwards would leave a window, and `_JAVA_SR_SIGNUM` would need the environment of every start.
- It splits a snapshot's URI at the first colon, so an IPv6 replica could not install one. The fix is unreleased, so the transport escapes the host.
