# Three nearly spent campaigns left a request's other impressions without a bid

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** A request of six impressions got three bids, although a fourth campaign had 1,000 USD.

**Cause.** Every offer listed the same three candidates, whose last bids the first three impressions took.

**Fix.** Each unfunded offer can exhaust one campaign, so it lengthens the lists of the request's later offers by one.

**Test.** `RemainderTest.lastBidsOfThreeCampaignsLeaveNoImpressionWithoutABid`.

**Cost.** If the gateway is lost with such a request in flight, the longer lists presume more spend.
