# Ledger time

## Problem

The ledger had no clock. The leader's wall clock dated reports, the gateway's dated receipts, the bidder's decided schedules, and
the serving replica's decided staleness. Four one-minute tolerances and two commands guessed which one was wrong, and three known
issues remained. On 0.3.0 with the leader, a gateway and a bidder at least an hour ahead, a campaign that ended in 30 minutes got 0 of 37 bids, one that
started in 30 minutes got 37, receipts and audit entries were an hour late, and the two right replicas refused all 74 spend reports.

## Decision

The leader steers one monotonic time by a majority of all members' clocks, and commits it. [The manual](../docs/time.md) has the rules.

| question | options | why |
|---|---|---|
| Which clocks | The median of those that answer; a majority of all members | With two of three alive, the first is one clock's value or a mean. The second moves forward to the earlier and back to the later one, so one wrong clock moves nothing |
| How to read them | In log entries; by probes | An entry has an unknown delay. A probe's round trip bounds its error. It uses the Raft port, so a quorum implies enough readings |
| How followers track it | From applied stamps; from the leader's probe answers | The last stamp of a dead leader is applied after the election. That loses up to a second each time, which two live replicas with one slow clock never regain |
| A delayed stamp | Set the clock to it; clamp the clock to its interval | A paused gateway reads an old reply, and would bid past an end time |
| What `as_of` echoes | The leader's clock; the committed time | With the second, no lease is ever ahead of the ledger, on any leader. It costs up to 20 ms of age |
| Slew rate | 500 ppm; 10% | chrony can change a monotonic clock's rate by 8.3% |
| Leases at a correction | Shift their times; fence them; reset and drain them | A shift is wrong by whatever slewed since the report. A fence that the leader did not append loses its grants from memory, and presumes spend |
| An earlier end time | Stop all older revisions, as a pause does; fund them until the new end | The first answers no-bid while bidders catch up with an import that only moves an end by a month |
| A restore | Also raise the time to what gateways recorded; use only the backup and the clocks | The record can be from before a correction, and would set the time ahead again |

The rejected options were not measured.

`CellProgress` keeps two times. `asOfMillis` may pass the receipt of an offer that has been in flight for a second, so that a stalled disk does not
make reports stale. `receiptsUntilMillis` never does, and exports use it. It took the stored slot of the gateway's wall time.

`ReportAgeMonitor` stays, because it holds the 2 s limit on a report's age even if most clocks are wrong.

## What the simulator found

- **Agreement within 1 s was too loose.** After a restart of all replicas, a clock 300 ms behind "agreed" with a right one, and set receipts
  300 ms back (3 of 2,500 seeds). The limit is now 100 ms.
- **A bid followed an acknowledged end time** (1 of 734 seeds). The check before a send had its own copy of the rule for superseded revisions.
- **No leader ever served** (1 of 20,000 seeds, with all five clocks different). A leader waited 3 s for agreement, but cells had the
  leadership moved after 1 s. The wait now counts from a process's first majority of readings.

Of 400 seeds, 15 fail if the leader steps to its own clock, 76 if ledger clocks return the wall clock, and 11 if a correction keeps the leases' times.

## On real processes

Three replicas, two gateways and three bidders ran with a preloaded library that shifts one process's wall clock by an hour or a day.
All cells' clocks were wrong throughout. The wrong replica led, followed, stepped, was one of two survivors, and restarted with the others.

| measure | result |
|---|---|
| Receipt time less send time | -1 to 20 ms, 1,677 receipts |
| Bids for a campaign scheduled from 1,000 to 2,000 ms | Sent from 1,001 to 1,995 ms |
| Age of `as_of` | 46 to 217 ms, no stale report |
| Correction of one hour under load | 33 `unavailable` within 289 ms; 582 bids sent and charged, none presumed |

The first run timed out every request on gateways that were ahead. The library does not shift the kernel's receive timestamps, so each
request seemed an hour old. A machine's clock shifts both, so the library now turns those timestamps off.

## Cost

By construction: at most 50 small entries a second, which share the commits of reports; 4 commits a second in an idle wallet; 4 probes a second
for each pair of replicas and direction; and one time per batch of auctions. A receipt reads the monotonic clock in place of the wall clock. Throughput was not measured.

Monotonic clocks are trusted. If the leader's jumps forward, ledger time does too, and slews back or is corrected. If all replicas' clocks
step forward together, nothing in the cluster notices. With one replica down, a restart of the other two, and one of them behind, the time is late.
