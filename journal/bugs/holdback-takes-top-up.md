# After a second election, a holdback took a top-up

**Found by** an independent test of the money protocol, by a model.

**Symptom.** A cell was lost with the leader. After a top-up of 30 prices and another election, only 22 bids were funded.

**Cause.** The holdback's bound was in the leader's memory, and each leader took it from the money available at its own election.

**Fix.** The leader uses [the ledger's bound](write-off-amount-changes.md), whose entry states the cost.

**Test.** `AllowanceTest.holdbackTakesNoTopUpAfterASecondElection` and `writeOffsOfOneElectionTogetherTakeNoTopUp`.
