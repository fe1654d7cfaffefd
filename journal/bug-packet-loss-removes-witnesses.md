# Packet loss at a gateway removed its bidders' witnesses

**Found by** an independent test of the core protocol, by a model.

**Symptom.** A gateway's link dropped packets for 3 s. The loss of that gateway and one bidder then left money in doubt.

**Cause.** One retransmission exceeds the 100 ms after which a witness counts as silent. With no replacement, the bidder bid without witnesses.

**Fix.** While a witness is silent, the bidder probes it. A bid waits for fewer copies only if that probe is unanswered for 50 ms too.

That left bidders that rejoin while the others are silent, witnesses whose streams time out, and bidders on the gateway's host, whose probes
share its loss. `WitnessShortageTimer` defers such a successor for 2 s. A delay on a link of the gateway also no longer marks a host as unreachable.

**Failed attempt.** Ignoring the probes. That survives a stall of every witness, but a cell whose other machines were paused then bid after 1.4 s, not within 300 ms.

**Not fixed.** A bidder still bids without witnesses once all have stalled, or have lost the gateway for 3 s. It cannot tell
them from lost ones, so it can keep either the 300 ms or the copies.

**Tests.** In `WitnessScenarioTest`: `delayedWitnessesAreNotRemovedWithoutAReplacement`, `*WaitsForADelayedWitness` and
`leaseClosesAfterTheGatewayHasLostAllOtherBidders`. `leaseClosesAfterAStallOfEveryWitness` is expected to fail.

**Cost.** Two new messages, sent in each tick while a witness is silent. A bidder whose witnesses all lose only the gateway waits for up to 3 s.
With the probes alone, 10% loss between a gateway and one of its two bidders cost 23 to 26% of the bids, against 5 to 10% before.
