# Bids were added to a final day

**Found** by an independent test of receipts, by a model. With a gateway 1 s behind the leader, 1,604 bids were added to a day that `as_of` had passed.
A slow sync across midnight added 4.

**Cause.** A receipt has the gateway's time before its sync, and `as_of` is the leader's time and covered only bids that were already sent.

**Fix.** A receipt's time is at least the start of the leader's day, and `as_of` passes midnight only when the earlier day's offers are
decided. Applying both rules at every instant was rejected: it would put all receipts on the leader's clock, and delay every report by a deadline.

**Test.** `FinalDayTest`.

**Cost.** At midnight, reports can be older by one request deadline. A leader whose clock is on a later day moves receipts to that day.
