# An impression got no bid although its runner-up had money

**Found by** an independent test of clients and connectors, by a model. 0.2.0 has it too.

**Symptom.** 40 pauses of the winner cost 20 two-impression requests one bid. Over nearly spent campaigns and a funded fallback,
24 of 120 ten-impression requests lacked bids. Both counts are now 0.

**Cause.** The gateway auctioned a request again only if all its offers were void.

**Fix.** The gateway keeps the stored bids, and sends them with the request. The bidder skips their impressions and counts their
creatives in their pods. If that auction fails or is late, the stored bids are sent shortly before the cutoff. The outstanding reply
of a hedge is discarded. It first prevented the second auction, which a code review, by a model, found.

Voiding all offers instead was rejected: a campaign's last grants would be voided by every request that it cannot fill alone.

**Tests.** `PartialRetryTest`, `HedgedRetryTest`, `AuctionRequestTest`.

**Cost.** Such a request waits for up to two more auctions. There is none if a campaign
with a stored bid in a pod was edited meanwhile.
