# The ledger accepted more campaigns than bidders can index

**Found by** a code review, by a model. It was not reproduced on processes.

**Cause.** A bidder's index holds 2^23 campaigns. Nothing refused the next one, and campaigns cannot be deleted.

**Fix.** The ledger refuses such a creation with 409.

**Test.** `LargeInputTest.refusesCampaignThatBiddersCannotIndex`.

**Cost.** None.
