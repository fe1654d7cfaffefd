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

## Cost

While one replica is down, no other can rejoin after a restart. With three replicas that is an outage, until the first returns or an operator runs `saltmarsh wallet override-vote-filter`. With five, the other three keep serving. The override is a command, and not a start option, so that it cannot remain in a service file.
