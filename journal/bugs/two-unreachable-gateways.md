# A bidder alternated between two unreachable gateways

**Found by** two independent tests, by models.

**Symptom.** The link between two zones with two gateways each failed, and all 2,012 later requests got `unavailable`.

**Cause.** A bidder remembered one unreachable lease, so each failure made the previous gateway the best choice again.

**Fix.** It reports all of them, and forgets them only while it serves: a fixed expiry would restart the search among more than
five silent gateways. If all have failed, the wallet chooses the oldest failure.

**Test.** `UnreachableGatewayTest`.

**Cost.** The search takes 1 s for each silent gateway. They are tried again after 5 s for each, at most 20 s, so a gateway can
wait that long for bidders after a partition. `BidderStatus` changed.
