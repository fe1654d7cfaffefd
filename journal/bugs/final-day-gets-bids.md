Superseded by [closed days](../closed-days.md).

# Bids were added to a final day

**Found** by an independent test of receipts, by a model. With a gateway 1 s behind the leader, 1,604 bids were added to a day that `as_of` had passed.
A slow sync across midnight added 4.

**Cause.** A receipt has the gateway's time before its sync, and `as_of` is the leader's time and covered only bids that were already sent.

**Fix.** A receipt's time is at least the leader's time in its last reply. `as_of` waits up to 1 s for an offer in flight, and never
passes that offer's day. The first version applied both rules only at midnight. A second independent test, by a model, then lost 684 receipts
with `export --to T` and `prune --before T`, where T was the present and the gateway was 1.5 s behind.

**Test.** `FinalDayTest`.

**Cost.** Reports can be older by one request deadline. A leader whose clock is ahead moves the receipts' times with it.
