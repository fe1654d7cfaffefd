# Pauses in a large import hid a funded campaign

**Found by** an independent test of the funding fixes, by a model.

**Symptom.** For 2 to 3 s, 6 to 13% of the requests for an untouched campaign got `budget`.

**Cause.** Until the paced feed reached the bidders, the paused campaigns filled each offer's list.

**Fix.** The cell refuses every price of a paused campaign, which bidders learn with the next batch. That alone left 0.7 s of
refusals, while the gateway itself lacked the pauses. So the wallet also announces that it grants nothing for a paused or ended campaign.

**Test.** `CellWalletTest.hidesAPausedCampaignBeforeTheBiddersHaveItsRevision`, and
`AllowanceTest.refusalOfAnEndedCampaignHidesItInTheCell`.

**Cost.** A joining gateway or bidder receives one entry per paused or ended campaign.
