# Failover: catch-up, leadership transfer and restart

## Problem

At [full scale](full-scale.md), a returning replica caused elections, and reports were refused for 21.7 s after a power
loss everywhere. Five [fault scenarios](fault-testing.md#all-56-scenarios) timed out requests around a change of leader.

All figures here are from 8 CPUs of a busy virtual machine, with data on `tmpfs`. "Before" is commit `be668ed`.

## Catch-up

JRaft sends a returning follower up to 256 requests of 512 KB at once. They shared a connection with the heartbeats. Its
source also shows that it reads them under the follower's lock, for which a linearizable read waits while it holds the
node's lock, for which commits wait.

`benchmarks/wallet-recovery` partitions a follower for 10 s under the full-size load of synthetic cells, 1.5 MB/s of log,
and limits the leader's outbound traffic to 6 MB/s. These are the 5 s after the heal, in alternating runs:

| | elections | grants answered | grant p50 / p99, ms | report p99, ms |
|---|---|---|---|---|
| Before, run 1 | 2 | 39% | 0.7 / 188 | 2,517 |
| Before, runs 2 and 3 | 1 each | A cell's connection timed out, which ends the benchmark | | |
| Now, three runs | 0 | 99.8-99.9% | 5.6-5.8 / 8.8-9.4 | 16.5-17.4 |
| Now, once the follower has caught up | 0 | 100% | 0.5 / 1.8 | 4.3 |

Three changes went in together, and were not measured apart:

- Heartbeats, votes and reads have their own connection to each peer.
- A follower's window is 64 requests of at most 32 entries or 16 KB. Snapshot pieces are 16 KB too.
- `CatchUpPacer` keeps one request of committed entries in flight. It sends more only to reach 1.25 times the log's
  growth, so that the follower catches up on a long round trip, or when nothing has committed for 100 ms.

The catch-up takes under 10 s. It still fills the link, so grants wait for about one request, 5 ms here. A window that
follows the round trip time was rejected without a trial: on a network with jitter it would shrink until the follower
never caught up.

The first two attempts reproduced nothing useful. SIGSTOP of the follower ended the synthetic cells. A rate limit on the
sender's own device caused no election: grants took 40 ms at the median before, and 6 ms after. Elections appeared with
Reno in place of BBR and a queue outside the sender's socket accounting, as in a tunnel.

## Leadership transfer

A transfer took 48-65 ms from the old leader's last entry to the new leader's first, and bids under quorum durability
waited longer still. `-Xlog:class+load` showed the new leader loading classes for all of that time, because a follower
never runs the candidate's or the replicator's code.

`RaftWarmUp` now runs an election, commits and a transfer in a temporary group before a replica reports ready. Three
transfers then took 14-20 ms. It delays readiness by 1.1 s, but not elections or reports. A first version with four
transfers took 2.6 s.

Reading JRaft's source found a race that no run showed. An entry that it refused during a transfer made the leader raise
its term, which could abort the transfer and cost an election timeout. A replica now does that only while it still leads.

## Restart of everything

A gateway's log settles its old lease only when the gateway and the successors of its bidders have registered, and they
registered after their warm-up. They now register first, in the phase `WARMING_UP`, in which the wallet assigns no stream.
A gateway opens its HTTP port only when it is warm.

One run each, after `kill -9` of nine nodes with 40,000 campaigns, restarted with `--warm-up-ms 12000`. Seconds count from
the restart command:

| | wallet listens | reports current, nothing in doubt | gateway ready |
|---|---|---|---|
| Before | 5.0 | 17.2 | 18.2 |
| Now | 4.8 | 7.7 | 18.4 |

**The wallet's own restart is no faster.** With a full-size ledger, three replicas are ready after 5.9-6.8 s, against
6.7-7.1 s before, which is within the noise. One start divided into 2.0 s for the JVM and its classes (0.7 s of it to
pretouch the heap), 0.8 s for RocksDB, 0.5 s for the snapshot and 0.7 s for the election. Replaying the log since the last
snapshot then takes up to 2.4 s. Loading JRaft's and the ledger's classes on other threads gained nothing, probably
because the three JVMs already used all CPUs. Untried: an ahead-of-time class cache, and more frequent snapshots.

### With eight bidders per machine

On [separate machines](restarts.md#runs), with 40,000 campaigns, the wallet had a leader 4.8 s after the restart command.
Reports then waited until 12.4 s, for eight JVMs on four cores to register.

| option | result |
|---|---|
| The JDK's AOT cache | A bidder dials the wallet after 2.1-2.3 s of CPU time instead of 3.4-3.5 s, on a busy machine. Eight would still need over 4 s of four cores, and each installation a training run. Not adopted. |
| Read the log without waiting for the bidders | Not tried. It would drop the check on a disk that loses synced writes. |
| The parent of `bidder --count` reports the crashes | Adopted |

Each bidder writes its incarnation to its data directory, and deletes it after a drain. If the file remains and the
directory's lock is free, that incarnation can never report. The parent sends those incarnations to the leader before it
starts any bidder but the first, and waits at most 5 s for a leader. A bidder's name would not do, because a delayed message
could then refer to its successor.

The wallet also loads RocksDB, JRaft and Zstandard on other threads, which helps once it has four cores to itself, and
Netty's in-memory key store derives its key once instead of 10,000 times. Together they opened the Raft log after 2.7-3.3 s
instead of 3.3-4.1 s, on different machines.

| run | load | leader, s | reports current, s |
|---|---|---|---|
| A, before | 20,000 requests/s | 4.8 | 12.4 |
| B | 20,000 requests/s | 4.2 | 4.6 |
| F, first: one machine restarted 8 of its 11 bidders | None | | 14.4 |
| F, second and third | None | | 4.0 and 4.1 |

In B, bids resumed after 17 s, when the gateways were warm. The three bidders that did not return in F cost one lease TTL,
as rule 5 requires. **A full-size fleet can still miss 5 s**: its log replay takes up to 2.4 s, and the slowest of 87
machines decides.

## The five scenarios

| scenario | cause | change |
|---|---|---|
| `quorum-rolling-restart` | The new leader's cold code | `RaftWarmUp` |
| `quorum-partition-leader`, `quorum-pause-leader` | The old leader's catch-up delayed commits. | The smaller window and the pacer |
| `partition-leader-inbound` | A request waited for a lost grant until 5 ms were left for its runner-up. | With a deadline above 50 ms it gives up earlier, with up to a quarter left. |
| `pause-leader`, and later failures of the others | Probably CPU: scenarios shared their cores with the start of a neighbour's twelve JVMs. | The suite pins each scenario to its own CPUs. |

| run | code | passed | failures |
|---|---|---|---|
| 1 | Before | 2 of 5 | `quorum-rolling-restart` 120 timeouts, `quorum-pause-leader` 646, `partition-leader-inbound` 2 |
| 2 | Catch-up changes | 2 of 2 | |
| 3 | Also the warm-up and the grant timeout | 3 of 5 | `quorum-pause-leader` 54 in the first 100 ms of load; `partition-leader-inbound` 7, while a neighbour started |
| 4 | Pinned by hand | 2 of 2 | |
| 5 | Pinned by the suite, and fewer quorum batches | 3 of 4 | `quorum-rolling-restart` 30, at one gateway, while a follower's JVM started |
| 6, 7 | The same, to take profiles | 4 of 4 | |

**A quorum scenario has little margin on four cores.** Its JVMs run without the optimizing compiler. They used 87% of the
cores in the steady state, and all of them in the first 150 ms of load, a quarter for compilation. Pending receipts are now
batched for a twentieth of the deadline, at least 1 and at most 5 ms, to save commits; that gain was not measured. The
quorum rolling restart still averaged 89%, and the profiles of gateway and bidder are flat. Nothing was changed after the
failure of run 5, so it can recur.

## The verifier

- The 16.6 s for a destroyed gateway was the time until some budget next ran out, which measures demand. In that run no
  money was seen stranded and reports stayed current, which they cannot while a lost lease is open for over 2 s. `verify`
  now also prints when reports showed the lease settled.
- A stall whose money the ledger shows as available could be excused as late grants. That would also excuse a cell that
  never learns of returned money, so the verdict stands, and the violation only says where the money was.

## Final runs

| run | commit | result |
|---|---|---|
| `simulator/mutate` | `9a67727` | All 17 mutations are caught. |
| All 56 scenarios, two at a time | `9a67727` | 54 passed, the five above included. `money_ms` was at most 2,004, and `reports_ms` 1,027. |
| `bin/simulate faults --count 100000` | `9e405d0` | No seed failed. |
| 24 scenarios | `9e405d0` | 21 passed. `money_ms` was at most 1,298, and `reports_ms` 1,110. |

In the whole run, `pause-gateway-and-bidder` and `pause-two-bidders` were not judged. The shell that had launched the suite
exited while their nodes were stopped, and all four nodes drained at that instant, as SIGHUP to an orphaned process group
would cause. Both passed in the later run, whose three failures were:

| scenario | timeouts | circumstances |
|---|---|---|
| `rolling-restart` | 1 | While a replica's JVM started. The CPUs were 1% idle in that minute, against 9% in the whole run. An unrelated `saltmarsh verify` was running, probably on the same CPUs. |
| `quorum-rolling-restart` | 208 | The same minutes. 193 were around two transfers, of which the first took 51 ms. |
| `quorum-kill-leader` | 392 outside the election | An unrelated `saltmarsh verify` used three cores of an overlapping CPU set. |

To look for a regression, `quorum-kill-leader` then ran on both commits side by side. Both passed. That does not replace
the failure, and the rolling restarts were not repeated.

Two more whole runs gave each scenario five cores:

| commit | machine | result |
|---|---|---|
| `d4bc314` | An unrelated `saltmarsh verify` used four cores among CPUs 13-23 | 51 passed. `pause-leader` (116), `pause-follower` (6), `kill-leader` (11) and `quorum-kill-leader` (7) had timeouts; the first three had a median of 10 ms or more, instead of 2, even before their fault. `fill-leader-disk` outlasted its load. |
| `eebc763` | Idle | All 56 passed, and so did 100,000 simulator seeds. |

`fill-leader-disk` was itself wrong. The Raft log is preallocated, so the leader met its full disk only at its next
snapshot, 29 s later, and then halted as it should. Its load now lasts 60 s instead of 35, with the same limits. No product
change addressed the other four, so the last run shows only that they pass on idle cores.

## A follower that resumes

The [independent check](fault-testing.md#independent-check-of-91266b4) saw elections after a follower's pause, and without
a fault. To reproduce them, three replicas, a gateway, a bidder and the generator shared four cores of a busy machine:
quorum durability, 40,000 campaigns, 2,000 requests/s, and 200 Mbit/s for all Raft traffic. Each replica also got 100 spend
reads a second, open loop. A follower was stopped for 20 s, twice per cluster. "Before" is `9c95fbf`, and its runs were
interleaved with the others.

| code | resumptions with an election | threads that the leader gained | first report, s | failed reads at that replica | `/readyz` 200 before the first report, s |
|---|---|---|---|---|---|
| Before | 2 of 8 | 9-108 | 3.2-6.6 | 126-449 | 2.3-4.7 |
| `ReadBarrierBatcher` and readiness | 0 of 4 | 0 | 1.7-3.0 | 0-97 | 0 |
| Also the longer step-down timeout | 0 of 6 | 0-1 | 1.8-4.6 | 0-232 | At most 0.1 |

The election counts are too small to prove a difference by themselves.

**Reads multiplied.** JRaft completes a read-index request only once the replica has applied that index. Each waiting read
repeated its request every 50 ms, so it sent 40 before its timeout, and so did the reads that had queued during the pause.
The leader handled each batch of them on a worker thread, under the node's lock, with a heartbeat to each follower. Those
heartbeats share a connection and a callback thread with the periodic ones, but do not count as contact. All waiting reads
now share one request. A read can therefore wait for one more round trip; that cost was not measured.

**The leader stepped down before any follower would have replaced it**: after 225 ms without a quorum, while a follower
waits at least 250 ms. It now waits two election timeouts, on which no read depends. A leader that can send but not receive
therefore keeps its followers 275 ms longer. Both columns have the batcher:

| SIGSTOP under the same bid load, eight times each | elections with 225 ms | with 500 ms |
|---|---|---|
| Both followers, 300 ms | 4 | 0 |
| Both followers, 450 ms | 8 | 0 |
| The leader, 230 ms | 7 | 0 |
| The leader, 300 ms | 7 | 4, all started by followers |

That would explain the check's elections without a fault, but its logs are gone.

**`/readyz` only asked whether a leader was known.** It now also waits up to 500 ms for a read barrier. A limit on the lag
in entries was rejected without a trial, because the time that an entry represents varies with the load.

Wrong guesses and failures:

- The first suspect was the lock under which JRaft reads a follower's missing entries. It is unchanged. Reads at the other
  replicas still took up to 238 ms during a catch-up, and the cause of that was not isolated.
- A run with one core per replica and Flight Recorder is not counted. It had elections before any fault, probably from
  [JRaft's SIGUSR2 handler](raft-library.md), which started hundreds of threads.
- The kernel had no `netem`, so no run had a long round trip.
- `rolling-restart` and `partition-leader-inbound` passed. **`quorum-partition-leader-inbound` failed**, with 9,644 failed
  requests outside the election, which took 0.6 s. A third of them preceded the fault, and unrelated JVMs were on its
  cores just afterwards.
  CPU starvation is likely, but the scenario was not repeated or compared with the old code.

## The first CSV import

An import of 40,000 campaigns into nine new nodes on four cores used 15-19 s of their CPU time. On the replica that got the
call, the compilers took 28% of the samples, converting rows 21%, the sequential reading of the table 9%, and growing the
heap 5%. The command needed 0.85 s before it sent anything.

Commit `bdd2093` made four changes: a scanner of our own finds only the offsets of cells, UTF-8 is decoded in one copy, new campaigns
skip the check that a change binds, and the command loads its libraries concurrently. Splitting the records fell from 5.8%
of the samples to 1.6%. A cache of parsed amounts showed no clear gain, and was removed.

| code | seconds for the command, in four alternating rounds at a load average of 22-34 |
|---|---|
| Before | 9.2, 5.2, 4.1, 4.3 |
| `bdd2093` | 7.8, 5.1, 5.5, 3.9 |
| The same, with `-Xms1536m` for the wallet; not adopted | 3.7, 2.4, 3.1, 5.8 |

The gain was within the noise, so Commons CSV reads the table again, and only the skipped check remains.

## A cold successor

`quorum-rolling-restart` failed with 38 timeouts on commit `3548ca2`. I blamed the new bursts of pending batches, and
removed them; it then failed with 4. In both runs the timeouts came within 2 s of a transfer to the replica that had started
0.2 s earlier. JRaft chooses the longest log, which favours neither follower.

The leader now prefers the follower that has answered its probes longest, unless it lags. All 56 scenarios then passed, on
commit `6301d26`. That is one run, and the scenario had passed before without this rule, so its gain is not proven.
