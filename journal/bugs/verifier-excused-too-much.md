# The verifier passed silent replicas, slow fences and repeated bid ids

**Found by** a code review, by a model.

| symptom | cause | fix |
|---|---|---|
| A replica that hung or crashed in a run without faults was `valid`. | Any probe without a response counted as a restart. | Only a closed port followed by a start is one. Other failures are recorded, unless `/v1/cluster` no longer lists the replica. `verify` accepts them in a fault window, and after the `kill` of a replica. |
| Reports could be refused for a whole `cut-off`. | It counted as outside the fault model. | It counts as the loss of a gateway, with the later fences that the guarantees state for half or all of the gateways. |
| A repeated bid id was found with a probability of 1 in 251. | Ids were sampled, to keep the record small. | Every id is recorded. Consecutive ids get consecutive hashes, which compress, and which the verifier keeps in a bitmap. |

Most of the fault suite's own checks had never been seen failing. `ScenarioCheckerTest` now gives each a broken run.

**What failed.** The first fix made two checks weaker. It doubled the limit on refusals for a killed gateway and a replica or a second gateway.
An independent review, by a model, then showed that one dead replica excused the timeouts of every other. A replica now counts as
unresponsive only if it does not answer `/readyz` either.

**Tests.** `RefusalTrackerTest`, `LoadGeneratorTest.recordsSilentReplicaUnlessItIsRemoved` and `detectsOneRepeatedBidId`,
`VerifierTest.limitsRefusalsDuringCutOff` and `detectsUnresponsiveReplicaWithoutFault`.

**Cost.** Load records have version 2. `load` ends 10 s later if a replica is dead. A crash that a supervisor repairs within 60 s
still looks like a restart. The record lacks the number of replicas, so the loss of two of five is excused like that of two of three.
