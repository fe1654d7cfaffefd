# The first bid after a restart of everything was late

**Found by** an independent check of the promises, by a model.

**Symptom.** With twelve nodes on four CPUs, the first bid came 12 to 17 s after the last node listened, against 5 s. The fault
suite had hidden this, because it counted from the first answer of `/healthz`. It now counts from the first accepted connection.

**Cause.** A warm-up runs five rounds, for up to 20 s, whatever its duration. That doubles the CPU time of a start.

**Fix.** A warm-up yields while no cell bids. A cluster without campaigns has no bids to lose, so a first start keeps its warm-ups.

- The leader sends an `OutageNotice` once no cell has had a bidder for 250 ms. A gateway or bidder then ends its warm-up, but not before 2 s.
- A bidder whose predecessor crashed does so too while it has reached no leader, because the election needs the CPUs.
- A replica catches up first, for at most 5 s. If no cell with a bidder has a current report, it becomes ready, and warms up 5 s later.

`money_ms` of `kill-all` and `quorum-kill-all`, whose limit is 5 s, on four CPUs of a machine whose other CPUs were busy:

| variant | s |
|---|---|
| Before | 13.2 |
| The notice | 6.8; 6.4; 7.2; 4.9; 6.5; 5.1; 5.1 |
| Also the replicas' delay | 5.1; 5.2 |
| **Also the bidder's rule** | 3.8; 4.6; 4.95; and 5.2 while a formatter shared the CPUs |

**Attempt.** Ending every warm-up after 3 s gave the first bid after 4.2 and 2.7 s without load, but would bring back the
[timeouts of cold nodes](../start.md#one-round-is-too-few) in a rolling restart.

**Tests.** `WarmUpTest`, `ClusterScenarioTest.restartedNodesGetOutageNoticeIfNoCellBids` and the two after it,
`StartupIT.crashedBidderEndsWarmUpIfThereIsNoLeader`, and `kill-all` with its timing checks, which alone covers the replicas' delay.

**Cost.** After an outage, and after a full stop of a cluster with campaigns, nodes serve with less compiled code, and a gateway may not have
filled its heap. A replica that starts without a quorum begins its warm-up up to 5 s later. The wallet protocol has one more message.

## Gateways delayed the election

In a run of the whole suite, 8 scenarios at a time, `money_ms` was 5,621 in `kill-all` and 5,080 in `quorum-kill-all`.

**Cause.** In a trace, the gateways warmed up until the notice came, 1.4 s after the election. They took 1.3 of the four CPUs while the replicas started, and completed no round.

**Fix.** A gateway whose predecessor crashed ends its warm-up after 2 s while it has no lease. It keeps the same incarnation file as a bidder.

Three alternating runs of `kill-all` on a busy machine with 3 to 8% steal time, in seconds after the last node listened:

| variant | a leader is elected | the old leases are closed | `money_ms`, in s |
|---|---|---|---|
| Before | 2.3; 2.4; 2.1 | 4.7; 5.4; 5.9 | 8.3; 8.8; 11.0 |
| **With the gateway's rule** | 1.2; 0.8; 1.5 | 3.5; 3.2; 4.4 | 9.4; 6.4; 8.3 |

**Test.** `StartupIT.crashedGatewayEndsWarmUpIfThereIsNoLeader`.

**Cost.** A crashed gateway that gets no lease within 2 s serves with less compiled code, also if other cells bid.

**Still open.** All six runs exceed 5 s, and `money_ms` varies more than the fix gains. After the leases close, the bidders index the catalog and cold code times out requests.
In three of the runs the cells had unequal numbers of bidders, and four bidders moved 2 to 3 s later. That placement was not changed.
`MissedDeadlineTest.recoversFromRestartOfEveryNodeWithLongRunQueues` is expected to fail. It models the shortage of CPUs as 500 ms for each iteration
of an event loop. With 200 ms the simulator still recovers within 5 s, so the protocol's own waits are not the limit. A test of real processes would pass or fail with the machine's load.
