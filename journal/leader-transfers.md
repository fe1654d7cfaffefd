# When a slow leader is replaced

## Problem

A healthy fleet reached term 6 in 11 minutes. A follower took over when, for 0.5 s, most gateways had reached it 2 ms sooner and twice as
fast as the leader. A shared machine is that slow for a second quite often, and any leader is during a burst of grants.

## What a transfer costs

The simulator ran `floors` on 32 cells and `tunneled`, with a new term each second that began with a pause of 17 ms, as measured in
[failover.md](failover.md). Three transfers caused about 100 misses, and five campaigns missed 1% or more. Without them the workload has
about 3 misses a second. Grants are refused or late until each cell has switched terms. One transfer thus costs
as much as 10 s of a healthy leader.

## Rule

So a transfer pays only if the old leader's grants are late, the new one's would not be, and that lasts.

| Condition | Why |
|---|---|
| The leader's round trip is at least 40% of the deadline | A faster one costs no grant, however fast a follower is. With a deadline of 100 ms, 6 ms no longer count |
| The follower's is under half of that | As before |
| A round adds 1 to a score, any other subtracts 3, and 8 are needed, at one round a second | A delay in less than three quarters of the rounds does not add up |
| The leader gets under 2,000 grant batches a second | A queue from that load would move with the leadership |

The doubling hold time stays. Cost: a leader that really is slow stays for about 9 s instead of 1. In the simulator, one that is slow for 5 s of
every 10 is now kept. On a quarter fleet with 3 to 34% steal time, the leader [kept its term](embedded-fleet.md) through a two-minute run with a cascade.
