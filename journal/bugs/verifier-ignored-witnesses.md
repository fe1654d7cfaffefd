# The verifier excused refusals that witnesses must end

**Found by** a code review, by a model.

**Symptom.** After the kill of a gateway and one bidder, `verify` accepted refused reports until the repair. The limit is 4 s.

**Cause.** Its fault model did not know of witnesses.

**Fix.** Such a fault is within the model if no more nodes fail than `verify --witnesses` (default 2). The record of a real
cluster without witnesses, whose reports were refused for 9 s, now violates P4 unless that option is 0.

**Test.** `VerifierTest.limitsRefusalsToFourSecondsIfWitnessesCanCloseStream`.

**Cost.** An event that names a group by a role's prefix counts as one machine.
