# All copies of new bids stayed in the gateway's zone

**Found by** an independent test of the core protocol, by a model.

**Symptom.** Zone b was cut off for 2 s. When zone a was destroyed 15 s later, 7 of 4,911 received bids had no receipt.

**Cause.** The zone counted only when a witness was replaced, so those chosen during the partition stayed. And any witness's
acknowledgement released a bid, so one witness in another zone would not have sufficed.

**Fix.** While an eligible bidder is in another zone, a bidder in its gateway's zone has fewer witnesses there than a bid needs
acknowledgements. Every report applies this to the present witnesses too. Each quorum then includes another zone, and the
witnesses outside the zone close the stream by themselves, so the loss of a zone also leaves no money in doubt.

**Rejected.** Keeping a witness in the gateway's zone as a standby. The wallet needs its report to close the stream.

**Test.** `ZoneScenarioTest`. Three of four simulator seeds now have zones.

**Cost.** Such a bidder's bids always wait for another zone. If its cell has one machine there, it has one witness, counts in
`gateway_bidders_lacking_witnesses`, and cannot bid from that witness's failure until its replacement. A cell that reaches no
bidder in another zone still bids, with its newest copies in one zone.
