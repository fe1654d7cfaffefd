# `explain` said `outbid` for a campaign that bid in every pod

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** The cheaper of two campaigns won the second slot of 100 of 100 pods with `poddedupe`, and `explain` counted no win.

**Cause.** The replay reserved the first slot for the campaign as if it were alone, which excluded it from the slot that it wins.

**Fix.** A slot that another campaign wins is reserved for that campaign. The replay also tells its index which prices each campaign
cannot pay, so an unfunded one reserves nothing.

**Test.** `AdminApiTest.explainsThatCheaperCampaignWinsSecondSlotOfPod`.

**Cost.** The replay decodes each winning campaign once.
