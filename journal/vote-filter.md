# The vote filter

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A restored disk breaks that, and looks valid locally. With the leader dead, the third replica behind and an old disk in the second, three Raft libraries each lost about 1,020 commits ([raft-library.md](raft-library.md)). A lost commit is spend that can be granted again.

## Options

| option | result |
|---|---|
| A new member id after a disk loss | Detects an empty disk, but not an old one. |
| No vote until a leader has repaired the log | A restart of all replicas deadlocks. |
| Probe a majority at each start | Unsafe, see below. |
| **Probe every peer at each start** | Chosen. |

A starting replica passes no Raft request until every other member has reported its term and last log id. It then follows no leader below the highest term, and votes only in a later term, for a log that reaches the highest id.

## Model checking

`models/check-vote-filter` runs Spin on `models/vote-filter.pml`, in under two minutes. One replica loses its whole disk once, at any step. Each leader appends one entry. The properties are one leader per term, and no two diverging commits.

| replicas | replies | terms | variant | result | states |
|---|---|---|---|---|---|
| 3 | 2 | 4 | | safe | 521,290 |
| 3 | 1 | 2 | | unsafe | |
| 3 | 2 | 2 | each of the three checks removed in turn | unsafe, all three | |
| 5 | 3 | 1 | | unsafe | |
| 5 | 3 | 2 | the replies include the leader of the highest term | **unsafe** | |
| 5 | 4 | 2 | | safe | 6,012,828 |

The guess before the model was that three of four replies suffice if they include the leader. It overlooks that a vote can be known to its candidate alone:

1. L leads term 1. C becomes a candidate of term 2, and only R has voted for it.
2. R loses its disk, and probes L, A and B. All report term 1, with L as the leader.
3. R follows L, and an entry commits on L, A and R.
4. C gets B's vote. With its own and R's forgotten one, it leads term 2 without that entry.

So five replicas also wait for every peer.

## Rules outside the model

These rest on argument and tests. The model has no membership change, partial rollback or second disk loss.

- **The members come from the longest log among the replies**, because an old disk has an old configuration. Removing a dead member therefore releases a replica that waits for it.
- **A replica that is not a member opens on a majority.** No quorum has relied on it, and otherwise it could never replace a dead member.
- **The minimum log id is lowered if its holder later reports less.** It can be an unsynced entry that a crash removed, which no candidate could ever reach.
- **`saltmarsh wallet format` runs on one replica.** The others copy its cluster id, so a first start and a lost disk are one code path. A replica that was formatted by mistake has another id, and is ignored.

## The restart record

With one replica of three dead, any restart of another stopped all bidding. Nothing on a disk can prove that the disk is current, but a file in `tmpfs` outlives the process and is not restored with the disk.

| option | result, by argument |
|---|---|
| A clean-shutdown marker on the disk | Restored with the disk. |
| A record written at SIGTERM | Misses SIGKILL. |
| A record written before the sync | A kill between the two leaves the disk behind the record, and the replica waits. |
| A record written periodically | Unsafe: it admits a copy that lacks the last acknowledgements. |
| **A record written between the sync and the acknowledgement** | Chosen. It costs a seek and a write per batch. |

- The record holds the filter's minimum, or a second restart would free a replica that has not caught up.
- It is not written while the filter is closed, and is lowered before a truncation.
- It names a random run id in the data directory, so it is stale once that disk has run elsewhere, and the inode of `cluster-id`, so a copy waits.

`RestartRecordTest` covers these rules; the model does not. The record cannot detect a virtual machine that is restored with its memory, or a disk that ran elsewhere and was then rolled back, block for block, to its last state on this machine.

## Cost

While one replica is down, no other can rejoin after a reboot. With three replicas that is an outage, until the first returns or an operator runs `saltmarsh wallet override-vote-filter`. With five, the other three keep serving. The override is a command, and not a start option, so that it cannot remain in a service file.
