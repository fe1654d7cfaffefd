# One floor for a bid's copies

## Problem

Six rules gave up a copy when it was late, so that bidding could go on:

| rule | what it gave up |
|---|---|
| `WitnessShortageTimer`, after 2 s, 300 ms or 120 ms | The last witness, even of a bidder on its gateway's host |
| `SlowWitnessDetector`, and an unreachable host | The witness in another zone |
| `BackupForwarder`, at 25,000 pending bids | The backup in another zone |
| The same, after a drain had waited for 5 s | The same |
| The same, if the other zones had no quorum | The same |
| `BackupSelector`, with every other host failed | The backup on another host |

Each was added for one test of availability, and each had a test of durability that was expected to fail. A failure and a delay look
alike, so no timeout can give both. With the simulator's new check on the old rules, 45 of 1,000 seeds sent a bid with too few copies, and 7 dropped
an offer with too few.

## Decision

The least number of copies follows the registered nodes, and never who answers. Above it, witnesses and backups are chosen as before.
Since the floor is at most two, it reduces to one predicate: some guaranteed holder is separate from the gateway (`CopyFloor.isMetBy`).

| question | choice | rejected |
|---|---|---|
| When does a bidder register? | In the entry that opens its stream, so a start costs no further entry. A drain costs one. | A table of hosts with a heartbeat, which loads the leader with every bidder. |
| What bounds the table? | Bidders without a stream are discarded once they outnumber the open streams by 256, except on three hosts per zone. No floor depends on more. | An expiry time, which is a failure lowering the floor. A cap on all bidders, which discards live ones, so that a few drains would remove a zone. |
| What is a host? | The kernel's boot id. | The host name, which differs between containers. `/etc/machine-id`, which cloned machines share and containers lack. |
| What does a reboot do? | Each node replaces its registration by name. A bidder does so only within its zone. | Renaming the old host when one node returns: a moved volume looks the same. |
| One floor, or one per gateway? | One. A gateway whose host has all the bidders does not bid while another host is registered. | A floor per gateway keeps it bidding, with every copy on one machine of a cluster that has two. |
| How does a gateway learn it? | With each report's reply, whose commit index tells the simulator exactly what it had to know. | With the backup assignment, which follows a tick later. |
| What does `node forget` expect? | That no node of that host or zone has registered after a version. | An exact version of the whole table, which never holds in a fleet that scales. |
| What if it names a running host? | An open lease refuses it, and the leader registers running bidders again. | Refusing while a stream is open. A dead bidder's stream cannot close while the backups are below the floor. |

`BackupForwarder` is deleted whole, with its routes through a store of the gateway's zone. They helped only a gateway that reaches no store in two other
zones, and such a gateway normally reaches no bidder there either. One that does now stops at 100,000 offers per bidder.

## What failed

- **A successor without witnesses that merely gets no requests.** The ledger cannot know that it never bid, so the loss of its host left the
  cell's money in doubt, which is the fault that the floor should remove. Keeping the old stream instead blocks the drain of its witness.
  Such a successor is now committed as idle, and a fence closes it at once.
- **Preferring witnessed streams in the router**, in place of the rule that lets a cut-off bidder stay idle. It had the same defect, in 7 scenario cases.
  That rule stays, without its timers: the bidder switches to witnesses that it cannot reach, and they can close its stream.
- **Leaving placement alone.** A cell with bidders in its own zone and one other stops when that zone fails, until the leader has found them silent.
  Placement now gives each cell both other zones, never takes its last separate bidder, and repairs a cell below the floor with one move or two.
  The simulator requires as many ready gateways as a maximum matching allows.
- **The slow-witness detector without the timer.** A witness that was replaced during each stall was sampled only by heartbeats, and took over 3 s to count as slow.
  It is now probed from its first missed deadline.
- **Deregistering a draining bidder by its name and host.** In one seed, the status of a bidder that was killed during its drain arrived after its
  successor had joined, and removed that. A drain now removes nothing while another incarnation has a stream.
- **Replacing every registration by name.** A scheduler that restarted the second host's nodes on the first lowered the floor to one host. Keeping each old registration
  would block a one-machine cluster after every reboot, which also has two host ids until its last node returns. The order of registrations does not tell the two apart once
  the surviving host restarts too. Nor does an open stream: the next boot's bidder can get one of the previous boot's lease. A gateway's report of offers from another
  host does, so the ledger records that, and then keeps the registration whose replacement would leave one host. Replicas are still replaced, because quorum durability relies on where they run.

## Cost

- The request path reads three more fields. Its throughput was not measured again.
- After the loss of a zone in the simulator, the other cells bid within 300 ms, or 700 ms if it had the leader. The old rules passed four of those six cases.
- A cluster on two hosts stops when one fails, until an operator forgets it.
- A bidder on another host than its gateway no longer waits for a silent witness, and [only briefly](bugs/unwitnessed-bids-at-join.md) for one that is joining or reset. It bids at the floor meanwhile, so the loss of both
  machines in that time leaves money in doubt. So can the loss of a zone in a cluster with only two.
- When a cluster grows from one host to two, its bidders pause until they have a witness on the second.
