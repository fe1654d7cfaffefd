# Full scale on real machines

103 shared virtual machines, in the layout of [the performance page](../docs/performance.md), which has the tables.

## Runs

| run | what | result |
|---|---|---|
| Rehearsal | A tenth of the fleet, 23,400 requests/s | The relay had p50 8.5-8.8 ms, and Saltmarsh 8.2-10.0 ms with 12% timeouts. See [routing.md](routing.md). |
| 1 | Baseline commit, 5 minutes, even traffic | P1, P4, answers and accounting pass. P5 fails: 1.96% misses, nearly all in the cascade. |
| 2 | Scaling 400, 500, 400, 300, 400; bidder, gateway and leader faults; callers route by latency | P1, P3 and P4 pass. P5 fails per campaign (0.07% overall). Two generators missed the start time by under a second and sent nothing, so the rate was 218,750/s, and the records were judged with the check for missing generators removed. |
| 3 | Half and a quarter of the fleet | At least one generator missed the start of the half-size run. Most records were deleted before they were collected, so these runs are not verified, and only one generator's summary remains. |
| 4 | With the grant window below: cascade, partitions, slow disk, replaced wallet, power loss everywhere | P1, P2, answers and accounting pass. P3, P4, P5 and the exhaustion check fail. |
| 5 | Quorum durability at 40 ms: partitions and clock jumps | P1 to P4 pass, and 11,543,664 receipts reconcile in 2 s. P5 fails per campaign (0.16% overall). |
| 6 | The cascade at 40 ms, and the relay with routing by latency | Did not run: the generators were started before their gateways. |

The smallest deadline at which P5 holds at full scale is therefore unknown.

## What broke

**The cascade stalls.** When small campaigns take all traffic, each of 32 cells sends a grant batch every millisecond.
Almost every grant is late, its offer is void, and its money returns, so the top campaign never runs out: it missed
1,059,073 of 1,060,749 impressions. Bidding recovers in the second after the cascade ends.

The guess was a queue at the leader. `experiments/grant-window.patch` limits a cell to three unanswered batches. The
leader then received 9,000 batches a second with its event loop at 61%, and the bid share stayed at 2%. 9,000 a second is
the rate at which the window times out, so replies still took 10 ms or more. The next suspect is the leader's tunnel,
which used half a core at 2,600 messages a second. The patch is not applied. [late-grants.md](late-grants.md) has the fix.

**Bulk transfers from the leader cause elections.** The first import of two of two fleets cost the leader its majority,
and installing a snapshot on the replaced replica caused two more elections, with one 1 MiB piece arriving every 300-400
ms. No election fenced a cell. The leader now keeps at most six catalog deltas in flight, and snapshots use JRaft's
default of 128 KiB pieces. One import, and one snapshot installation without bid traffic, then caused no election. That is
one trial each. An election still followed 2 s after a partitioned replica returned, probably from its log catch-up.

**A slow generator missed the common start time**, because its warm-up ignored it. It now ends 8 s before.

## The failed checks of run 4

- **P3 and exhaustion.** `verify` takes five refusals in a row as stranded money. The campaigns that it lists were refused
  around the two elections of the snapshot installation, or after the power loss, 23 s before the run ended. No lease was
  fenced and nothing was in doubt after the wallet's replacement, so these look like late grants and not lost slices. The
  callers' records cannot tell the two apart, and the verdict stands.
- **P4.** After the power loss, reports were refused for 21.7 s. The wallet was ready 7 s after the restart command, and
  the last log was read 19 s after it, when the gateways and their bidders had warmed up.

## What decides latency

The gateway's machine. Its mean sync time predicted its timeouts: 0.5 ms gave 1%, 1.1 ms gave 20-28%, and 2.2 ms or more
gave 70-96%. Letting callers choose the faster of two gateways cut timeouts from 18% at the end of run 1 to 6-7%.
