# The end of a wallet outage fenced the only gateway

**Found by** an independent test of the core, by a model.

**Symptom.** With one running gateway, 6 of 12 outages of 3.5 to 5 s ended in a fence, one with presumed spend.

**Cause.** Only two or more silent cells counted as an outage of the wallet. When the bidders reconnected first, the whole outage counted against the gateway.

**Fix.** One silent cell counts too, while most of its bidders are silent.

**Test.** `FenceRuleTest.waitsForTheOnlyGatewayIfItsBiddersReconnectFirst`.

**Cost.** If the only cell is lost with its bidders, a new cell's reports justify its fence up to 2 s later.
