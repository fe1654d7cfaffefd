# With two zones, a cell had all its bidders on one machine

**Found by** an independent test of the money protocol, by a model.

**Symptom.** Two bidder machines were in one zone and one in another. A gateway got only that one's bidders, which had no
witnesses. The loss of both left 348,710 micros in doubt.

**Cause.** Placement ranked "outside the gateway's zone" above cell sizes and the number of hosts, for every bidder.

**Fix.** The zone is now part of a cell's score. One bidder in another zone ranks first, then the limit per host, and then further
hosts in other zones, up to the number of witnesses. Swaps raise the exact sum of the scores, so they end.

**Test.** `ZonePlacementTest`: seven layouts in six start orders each. Five layouts failed before.

**Cost.** More bidders are in their gateway's zone; see [copies in one zone](copies-in-one-zone.md). As before, a cell's only
bidder is never swapped, because the cell would stop; it gets a second one only if another cell can spare it.
