# Full scale on real machines

103 shared virtual machines, in the layout of [the earlier figures](earlier-figures.md), which has the tables
of the second fleet. [restarts.md](restarts.md) has the later runs on a tenth of it.

## The first fleet

### Runs

| run | what | result |
|---|---|---|
| Rehearsal | A tenth of the fleet, 23,400 requests/s | The relay had p50 8.5-8.8 ms, and Saltmarsh 8.2-10.0 ms with 12% timeouts. See [routing.md](routing.md). |
| 1 | Baseline commit, 5 minutes, even traffic | P1, P4, answers and accounting pass. P5 fails: 1.96% misses, nearly all in the cascade. |
| 2 | Scaling 400, 500, 400, 300, 400; bidder, gateway and leader faults; callers route by latency | P1, P3 and P4 pass. P5 fails per campaign (0.07% overall). Two generators missed the start time by under a second and sent nothing, so the rate was 218,750/s, and the records were judged with the check for missing generators removed. |
| 3 | Half and a quarter of the fleet | At least one generator missed the start of the half-size run. Most records were deleted before they were collected, so these runs are not verified, and only one generator's summary remains. |
| 4 | With the grant window below: cascade, partitions, slow disk, replaced wallet, power loss everywhere | P1, P2, answers and accounting pass. P3, P4, P5 and the exhaustion check fail. |
| 5 | Quorum durability at 40 ms: partitions and clock jumps | P1 to P4 pass, and 11,543,664 receipts reconcile in 2 s. P5 fails per campaign (0.16% overall). |
| 6 | The cascade at 40 ms, and the relay with routing by latency | Did not run: the generators were started before their gateways. |

The smallest deadline at which P5 holds at full scale therefore stayed unknown.

### What broke

**The cascade stalls.** When small campaigns take all traffic, each of 32 cells sends a grant batch every millisecond.
Almost every grant is late, its offer is void, and its money returns, so the top campaign never runs out: it missed
1,059,073 of 1,060,749 impressions. Bidding recovers in the second after the cascade ends.

The guess was a queue at the leader. `experiments/grant-window.patch`, for commit `e049524`, limits a cell to three unanswered batches. The
leader then received 9,000 batches a second with its event loop at 61%, and the bid share stayed at 2%. 9,000 a second is
the rate at which the window times out, so replies still took 10 ms or more. The next suspect is the leader's tunnel,
which used half a core at 2,600 messages a second. The patch is not applied. [late-grants.md](late-grants.md) has the fix.

**Bulk transfers from the leader cause elections.** The first import of two of two fleets cost the leader its majority,
and installing a snapshot on the replaced replica caused two more elections, with one 1 MiB piece arriving every 300-400
ms. No election fenced a cell. The leader now keeps at most six catalog deltas in flight, and snapshots use JRaft's
default of 128 KiB pieces. One import, and one snapshot installation without bid traffic, then caused no election. That is
one trial each. An election still followed 2 s after a partitioned replica returned, probably from its log catch-up.

**A slow generator missed the common start time**, because its warm-up ignored it. It now ends 8 s before.

### The failed checks of run 4

- **P3 and exhaustion.** `verify` takes five refusals in a row as stranded money. The campaigns that it lists were refused
  around the two elections of the snapshot installation, or after the power loss, 23 s before the run ended. No lease was
  fenced and nothing was in doubt after the wallet's replacement, so these look like late grants and not lost slices. The
  callers' records cannot tell the two apart, and the verdict stands.
- **P4.** After the power loss, reports were refused for 21.7 s. The wallet was ready 7 s after the restart command, and
  the last log was read 19 s after it, when the gateways and their bidders had warmed up.

### What decides latency

The gateway's machine. Its mean sync time predicted its timeouts: 0.5 ms gave 1%, 1.1 ms gave 20-28%, and 2.2 ms or more
gave 70-96%. Letting callers choose the faster of two gateways cut timeouts from 18% at the end of run 1 to 6-7%.

## The second fleet

### Rehearsals

4 to 6 gateways at 7,800 requests/s each. [routing.md](routing.md) has the experiments on timeouts.

| what | result |
|---|---|
| Eleven faults | No election from a catch-up or a snapshot. P3 failed on last cents, P5 for the worst campaign (3.1%), and P4 after power loss everywhere. Some bidders restarted under new names, so three leases waited for a whole TTL. |
| Cascade at 10 and 20 ms | The stall was gone. Half of the bids, and 2.8%, were misses. |
| Scaling | Only P5 failed (worst campaign 3.1%). p50 was 7.2 ms and p99 17.7 ms, against the relay's 5.5 and 35.5. |
| Quorum durability at 40 ms | Every check passed, with event times that were 2 s early. |
| Advances of the last price, a destroyed gateway, power loss everywhere | P3 passed. P5 failed (2.6%), and P4 (17 s). |
| Routing by latency on four quiet machines | 0.6% timeouts, and 99.85% within 10 ms of arrival. Not verified. |

### Runs

Each ran at the full rate per machine, on a new cluster, and was judged with every check. P1, answers and accounting passed in all.
Runs 7 to 9 have the catch-up fix below and a shorter pacer period; the others ran on `de9d2df`.

| run | what | failed checks |
|---|---|---|
| 1 | 5 minutes, even traffic, flash crowds and a cascade; then the relay | P5, exhaustion |
| 2 | Scaling, routing by latency; then the relay | P5, exhaustion |
| 3 | Eleven faults | P3, P4, P5, exhaustion |
| 4 | Quorum durability at 40 ms: partitions and clock jumps. 64% bids. | P5 (worst campaign 13%). `receipts reconcile` got status 503. |
| 5 | Flash crowds and a cascade at 40 ms | P5 |
| 6 | All, a quarter and half of the fleet | P5 (worst campaign 29%, 3.9% and 14%), and exhaustion except at a quarter |
| 7 | Run 4 at 100 ms | None |
| 8 | Run 5 at 100 ms | P5 |
| 9 | Run 2 at 40 ms, then 100 bidders killed and a gateway destroyed | None |

Run 3 was judged twice, with the same verdicts. The first events file had a restart without a node, which merged the last
three faults.

### What broke

**A partitioned replica never caught up.** Quorum durability at 40 ms commits 14,000 entries a second. In run 4, two
returning replicas applied 10,700 a second, so their lag grew from 160,000 and 190,000 entries to 230,000 and 270,000, and the leader
stepped down once. `verify` did not notice. The two advanced in lockstep, which pointed at `CatchUpPacer`: it limited its
credit to 64 entries before using it, so it lost most of each large commit. It now limits only unused credit. In run 7 both
replicas caught up within 50 s, at 1.25 times the log's growth. That run committed only 7,700 entries a second, so
the higher rate is covered by a unit test alone.

**Small campaigns miss more with every added cell.** The worst campaign missed 3% with 4 cells, 14% with 16, and 29 to 47% with
32. A budget of 2.53 USD with a maximum price of 0.027 USD has a standing slice in three cells, and the others need a grant,
which is late. The advance of a last price, which removed the stalls on 4 cells, does not on 32: probably the price waits in
one cell while the next request arrives in another. Run 3 had about 1,900 stalls, with a median of 0.035 USD left. Both effects
vanish at 40 ms. Neither is fixed for 10 ms.

**A longer deadline does not pass the cascade.** At 100 ms the wallet funded 92% of requests on demand, and only 0.02% timed
out waiting for it, yet 26% of bids counted as misses. `--clock-skew-ms 250` removes 95% of those, so most come from the order
in which callers see responses.

**Recovery from power loss everywhere is JVM start-up.** The wallet had a leader 8 s after the restart command. The leases
closed from 10 to 17 s after it, as each bidder machine started eight JVMs on four cores.

### Choosing machines

An 8 s probe of steal time on idle machines chose the gateways of run 1. It predicted little: their timeouts ranged from 0.6%
to 65% in the first 45 s. Choosing again, by steal time under four minutes of load, gave 5.2% timeouts with even traffic in run 6, against
12.3% for the same traffic in run 1. The runs were 25 minutes apart, and a machine's steal time changes within minutes.
