# A withdrawal could leave no gateway ready, and could lapse

Found on two gateways whose syncs a preloaded library delayed, with callers that follow `/readyz`.

| disks | what `/readyz` did | cause |
|---|---|---|
| One hung, and one with 15 ms syncs | Both failed, so a load balancer had no backend | The leader counted every cell that did not ask to withdraw as a replacement. A hung disk makes a gateway unready after 250 ms, which is too few samples for it to ask. |
| One with 1.5 s syncs | It passed again between two stalls, after the withdrawal | The thread that renewed the request also probes the disk. One probe took 3 s, and the permission lasts 2 s. |

**Fix.** The cell's thread sends the request every 250 ms, while the gateway misses its deadlines or holds a lease with which it cannot bid.
The monitor only reports changes. `WithdrawalScenarioTest` has both cases.

**Not chosen.** A timeout around the probe fixes only the second case, and needs another thread. A flag in each spend report would be stored in the Raft log.
