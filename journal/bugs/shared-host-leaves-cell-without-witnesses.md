# Bidders on a gateway's machine left another cell without witnesses

**Found by** an independent test of the placement, by a model. The [first fix](shared-host-leaves-cell-in-one-zone.md) covered only clusters with zones.

**Symptom.** One gateway shared a machine with half of the bidders. The other gateway got exactly those.

**Cause.** Without zones, no swap could move a bidder to the gateway on its own machine.

**Fix.** A swap may do so if it leaves fewer bidders without any witness.

**Test.** `ZonePlacementTest.witnessOutranksAvoidingTheGatewaysHost`.

**Cost.** That bidder is lost together with its gateway.
