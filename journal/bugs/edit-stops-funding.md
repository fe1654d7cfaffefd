# An edit stopped a funded campaign until the bidders had it

**Found by** two independent tests, of the auction and of the money protocol, by models.

**Symptom.** An import of 40,000 prices gave `budget` to up to a fifth of all requests for 2 s.

**Cause.** The gateway funded only its own revision, but paced the revisions to its bidders.

**Fix.** A replaced entry stays fundable, and renders its own bids, for 4 s. A pause, or an end time moved to the past or the next
minute, ends that for all earlier revisions. The wallet grants an earlier revision's price too.

**Test.** `CatalogFeedTest.campaignBidsAtItsOldPriceUntilTheBidderHasTheNewOne`, and `SupersededEntriesTest`.

**Cost.** A gateway keeps replaced entries for 4 s, so an import can double its catalog for that time. Other edits take effect
when the bidder has them, no longer when the gateway does.
