# The verifier passed bids after an acknowledged end time

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A proxy acknowledged the edit and forwarded it 1.2 s later. 41 late bids gave `valid`.

**Cause.** A past end time had the 2 s of propagation that a raise has.

**Fix.** It binds at its acknowledgement, like a pause.

**Test.** `VerifierTest.detectsBidsInTheSecondAfterAcknowledgedEnd`.

**Cost.** None.
