Superseded by [copy-floor.md](../copy-floor.md), except for the probes and the idle bidder.

# Packet loss at a gateway removed its bidders' witnesses

**Found by** an independent test of the core protocol, by a model.

**Symptom.** A gateway's link dropped packets for 3 s. The loss of that gateway and one bidder then left money in doubt.

**Cause.** One retransmission exceeds the 100 ms after which a witness counts as silent. With no replacement, the bidder bid without witnesses.

**Fix.** While a witness is silent, the bidder probes it. A bid waits for fewer copies only if that probe is unanswered for 50 ms too.

That left bidders that rejoin while the others are silent, witnesses whose streams time out, and bidders on the gateway's host, whose probes
share its loss. `WitnessShortageTimer` defers such a successor for 2 s. A delay on a link of the gateway also no longer marks a host as unreachable.

That had two costs. 10% loss between a gateway and one of its two bidders cost a quarter of the bids, because the other waited for
acknowledgements on that link. A probed witness now sends them through the bidder too. And a cell on four or more hosts, with all but one paused, waited 1.4 s
for hosts that no probe covers (2 of 40 seeds). They now count as stalled if all witnesses are.

A later independent test showed the same with zones: one retransmission replaced the remote witness with a local one, and the zone's loss then lost receipts.
The timer now also defers a successor without a remote copy. A witness that answers the bidder's probes is not judged slow by its heartbeats.
With three witnesses, that stopped a cell for 2.2 s after the loss of another zone, so remote hosts count as stalled if all remote witnesses are.

**Failed attempt.** Ignoring the probes. That survives a stall of every witness, but a cell whose other machines were paused then bid after 1.4 s, not within 300 ms.

**Not fixed.** A bidder still bids without witnesses once all have stalled, or have lost the gateway for 3 s. It cannot tell
them from lost ones, so it can keep either the 300 ms or the copies. Routing around it does not help, because the cell then has no other host that answers.

**Tests.** `ZoneScenarioTest.*acketLossAtTheGateway*`. In `WitnessScenarioTest`: `delayedWitnessesAreNotRemovedWithoutAReplacement`, `*WaitsForADelayedWitness`, `bidderRelaysThe*`,
`everyCellBidsWithin300Millis*` and `leaseClosesAfterTheGatewayHasLostAllOtherBidders`. `leaseClosesAfterAStallOfEveryWitness` and `leaseClosesAfterALongPartition*` are expected to fail.

**Result.** On real processes, that link now costs 0 to 1% of the bids (seven runs), and none at 30% loss (one run).

**Cost.** Three new messages. Two are sent in each tick while a witness is silent or late, and each acknowledgement takes two more packets for 200 ms after that.
A bidder whose witnesses all lose the gateway for over 1 s sends no bid for up to 2 s. So does one on its gateway's host whose witnesses
are all paused (2.2 s measured), because that host's own packet loss looks the same, and precedes the loss of one machine. A test that is expected to fail shows this.
