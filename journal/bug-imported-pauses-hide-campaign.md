# Pauses in a large import hid a funded campaign

**Found by** an independent test of the funding fixes, by a model.

**Symptom.** For 2 to 3 s, 6 to 13% of the requests for an untouched campaign got `budget`.

**Cause.** Until the paced feed reached the bidders, the paused campaigns filled each offer's list.

**Fix.** The cell refuses every price of a paused campaign, which bidders learn with the next batch. An import of past end times
probably has the same effect, and is not fixed.

**Test.** `CellWalletTest.hidesAPausedCampaignBeforeTheBiddersHaveItsRevision`.

**Cost.** A joining bidder receives one entry per paused campaign.
