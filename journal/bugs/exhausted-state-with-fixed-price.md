# The list called a campaign exhausted while it paid a fixed-price deal

**Found by** a model that read [the fix of such remainders](fixed-price-strands-remainder.md).

**Cause.** The state compared the remainder with the bid price, and a deal can cost less.

**Fix.** Only requests state a deal's price. So a deal campaign counts as active if it has spent from such a remainder in the last 10 s.
The state can lag by those 10 s in either direction.

**Test.** `AdminApiTest.listsDealCampaignAsActiveWhileItSpendsRemainderBelowItsBidPrice`.

**Cost.** None.
