# One impression's late grant discarded the funded bids of the others

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** With the leader paused for 150 ms, a request got `budget` although a slice had funded its first impression.

**Cause.** An offer without a fallback waited for its grant until the deadline, which then voided the whole request.

**Fix.** When its grant is overdue, such an offer becomes void if another offer of the request has money.

**Test.** `PredictedReceiptTest.sendsTheFundedBidWhenTheGrantOfAnotherImpressionIsLate`.

**Cost.** That offer gives up its grant up to a quarter of the timeout earlier.
