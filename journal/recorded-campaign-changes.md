# A campaign change is acknowledged only when a restore would recover it

**Problem.** A restore takes the campaign changes since its backup from the gateways' disks. The wallet waited for that copy and then discarded its result,
so with every gateway stopped a pause got 200, and a restore undid it. A review by a model found this in the code; five cases of `RecordedChangeTest` showed it.

| option | verdict |
|---|---|
| Refuse the write while no gateway is reachable | A cell that the replica cannot reach may still bid, and a pause must reach it as soon as possible |
| Commit, and answer 503 only for pauses and decreases | A lost edit of targeting or prices is a wrong result too |
| Commit, and answer 503 until a gateway has synced the change | Chosen. A pause that has not bound gets the same answer |
| Let gateways store the Raft log | It would replace the restore's three tables, and is a rewrite |

Checking the result was not enough. A restore reads only copies that it knows of:

- A new gateway that no earlier one has admitted may be unknown to it, so such a gateway no longer counts.
- After a restore, copies have a new file name, which a second restore learns from the stored membership. A replica now publishes that membership before its first copy.
- An unfinished restore publishes nothing, because the memberships are its evidence. An edit made then is committed and kept, and gets 503 with that explanation.

A cluster that never opened a lease is exempt, so campaigns can be loaded before the first gateway starts. One whose gateways were all removed is not.

**Cost.** None while a gateway runs, since the wait existed. With all stopped, each write takes 3 s and gets 503, which names the gateways to start.
A script that edits campaigns before `finish-restore` must accept 503.
