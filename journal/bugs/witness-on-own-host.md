# A bidder stayed blocked in a cell that met the floor

One of 100,000 simulator seeds (51035287 at a7cf383c) left a bidder unready for good. It was in its gateway's zone, so it needed a witness in another.
The cell's only bidder of another zone stated no zone, and ran on the blocked bidder's own host, where it cannot be a witness. Placement asked only
whether the cell met the floor, and so never moved the bidder. It now asks for a member that meets the floor on another host.

No bid was wrong: the bidder refused. It takes bidders of one host that state different zones. A first scenario passed without the fix, because
the result depends on the order in which bidders join: 9 of the 180 orders of six bidders failed before, and none after. `FloorScenarioTest` keeps one.
