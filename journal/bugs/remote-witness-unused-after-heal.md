# Copies stayed in one zone for seconds after a link returned

**Found by** an independent test of the [zone fix](copies-in-one-zone.md), by a model.

**Symptom.** The bidders of two zones lost their link for 1.2 s. The gateway's zone was lost 2 s after it returned, with the only copies of the newest bids.

**Cause.** A host that could not reach a bidder was excluded for 5 s, even if no other could hold the copy outside the zone.

**Fix.** Once all remote hosts are excluded and the bidder has working witnesses, they are tried again at once. The bidder
switches only when one has connected. The loss of a present witness cancels that attempt: a code review, by a model, found that its
replacement otherwise waited up to 0.5 s.

**Test.** `ZoneScenarioTest`.

**Cost.** During such a partition, each affected bidder opens and abandons a stream every 0.5 to 1 s.
