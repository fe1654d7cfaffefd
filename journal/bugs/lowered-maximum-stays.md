# A maximum that was lowered to the price no longer followed it

**Found by** an independent test of the clients of the unreleased 0.3.0, by a model.

**Symptom.** With a price of 5 and a maximum lowered from 8 to 5, a new price of 1 still bid 4.90 on a floor. 0.2.0 did not.

**Cause.** The fix that keeps a maximum which the price has reached kept any that equalled the price.

**Fix.** Only an unchanged maximum is kept.

**Test.** `CampaignEditApiTest.letsMaximumThatIsLoweredToThePriceFollowIt`.

**Cost.** None.
