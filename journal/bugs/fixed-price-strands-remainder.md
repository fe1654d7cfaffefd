# A fixed-price deal stranded the last bid price of a budget

**Found by** an independent test of the auction, by a model.

**Symptom.** With a bid price of 500 CPM and a deal at 2 CPM, a budget of 2 USD got `budget` with a quarter left.

**Cause.** A remainder below the bid price counted as exhausted, although a fixed price can be lower.

**Fix.** That of [remainders below the floor](remainder-below-floor.md). Such a remainder is spent through on-demand grants.

**Test.** `RemainderTest.remainderBidsOnTheBestDealThatItCanPayUntilItIsSpent`.

**Cost.** None beyond that fix.
