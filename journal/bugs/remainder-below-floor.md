# Spent campaigns with a remainder below the floor hid funded ones

**Found by** two independent tests, of the auction and of the money protocol, by models.

**Symptom.** A campaign with 1,000,000 USD left got `budget` on 30 to 77% of the requests with a floor, for good.

**Cause.** A campaign counted as exhausted only below its bid price. With a remainder between that and the floor it stayed a
candidate, and filled the offers' lists. The gateway cached the refusals, but bidders never learned of them.

**Fix.** The wallet announces the lowest price that it cannot grant. The cell raises it by what it holds, and the index skips bids
from that price up, on each impression and deal. The cache of refusals is gone.

**Not chosen.** Filtering the matcher's results would miss a campaign's cheaper deal, and reserve a pod's slots for campaigns that
cannot pay.

**Test.** `RemainderTest.remaindersBelowTheFloorDoNotHideAFundedCampaign`. The simulator's matchers follow the same price.

**Cost.** 8 bytes per campaign in a bidder and the leader, and about 16 in a gateway. A search reads the posting of each campaign
that can pay only some prices. The `wallet` and `stream` protocols carry a price in place of a flag.
