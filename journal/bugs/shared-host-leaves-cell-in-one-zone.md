# Bidders on a gateway's machine left another cell in one zone

**Found by** an independent test of the [placement fix](zones-leave-cell-without-witnesses.md), by a model.

**Symptom.** One gateway shared a machine with three bidders. The other gateway got exactly those, so it had no witness and no bidder in another zone.

**Cause.** No swap could move a bidder to the gateway on its own machine.

**Fix.** A move or swap may do so if it gives a cell its first bidder outside its gateway's zone.

**Test.** `ZonePlacementTest`.

**Cost.** That bidder is lost together with its gateway.
