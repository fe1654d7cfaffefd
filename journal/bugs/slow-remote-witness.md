# One slow bidder in another zone timed out its cell's requests

**Found by** an independent test of the [zone fix](copies-in-one-zone.md), which caused it, by a model.

**Symptom.** A cell's only bidder outside the gateway's zone was stopped for 90 of every 100 ms. 36% of requests timed out.

**Cause.** It was every other bidder's only witness, and it was never silent for long enough to be replaced.

**Fix.** Such a witness counts as unreachable for the zone rule while it keeps missing the deadline (`SlowWitnessDetector`). Other
remote bidders replace it first, and then local ones. One stall does not count, and neither does a pause of the gateway.

**What failed.** Judging a replaced witness by its regular heartbeats. They stayed in phase with the stalls, so it was
selected again after 5 s. A slow witness now gets a heartbeat in each tick.

**Test.** `ZoneScenarioTest`.

**Cost.** While all of a cell's remote bidders are slow, and for 5 s afterwards, its newest copies are in one zone.
`gateway_bidders_lacking_witnesses` shows that. Requests still time out until the detection.
