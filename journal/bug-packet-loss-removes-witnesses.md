# Packet loss at a gateway removed its bidders' witnesses

**Found by** an independent test of the core protocol, by a model.

**Symptom.** A gateway's link dropped packets for 3 s. The loss of that gateway and one bidder then left money in doubt.

**Cause.** One retransmission exceeds the 100 ms after which a witness counts as silent. With no replacement, the bidder bid without witnesses.

**Fix.** While a witness is silent, the bidder probes it. A bid waits for fewer copies only if that probe is unanswered for 50 ms too.

**Failed attempt.** Keeping every silent witness until its stream ends. A cell whose other machines were paused then did not bid within 300 ms.

**Not fixed.** A bidder still bids without witnesses once all have stalled, or their streams have ended after 1 s of silence. It cannot tell
them from lost ones, so it can keep either the 300 ms or the copies.

**Tests.** `WitnessScenarioTest.delayedWitnessesAreNotRemovedWithoutAReplacement`, and two beside it that are expected to fail.

**Cost.** Two new messages, sent in each tick while a witness is silent. A bidder whose witnesses all lose only the gateway waits for up to 1 s.
