# Under quorum durability, cutting the wallet off from all gateways fences them

**Found by** an independent test of the core, by a model.

**Symptom.** Partitions of 1.5 and 4 s fenced 8 of 8 leases, and presumed 13 and 22 prices in two runs.

**Cause.** Under quorum durability every silent lease is fenced after 750 ms. The manual stated the rule of local durability for both.

**Not fixed.** Quorum durability promises current reports on the majority side of every partition. The replicas cannot learn whether a
committed offer was sent, so within 2 s they must either count it or refuse reports. Counting it is [presumed spend](unsent-offers-presumed.md).
The cut-off gateways could not have bid anyway. The manual now states the rule.

**Test.** In `DurabilityLimitsTest`, `cutOffCellIsSettledUnderQuorumDurability` requires the fence, and
`walletOutageFencesNoGatewayUnderQuorumDurability` is expected to fail. The replicas see the same silence in both.

**Cost.** None.
