# A restore counted a presumed bid twice

**Found by.** It was a known limit of [the copy of presumed spend](restore-loses-settlements.md).

**How it showed.** Without a usable copy of the settlements, a restore charged a bid from its gateway's log, and again as part of the recorded presumed total.
`spent_micros` was above the last report, although no bid had followed it.

**Cause.** The copy held only the presumed total, so a restore could not tell which logged bids that total already covered.

**Fix.** The copy also holds the campaign's total spend, and the streams and sequences that it covers. The adjustment is at most what the backup and the
bids found within those bounds lack of that total. Later bids are charged on top.

**Test.** `RestoreSettlementsTest.chargesPresumedBidOnceIfLogConfirmsIt` and `keepsPresumedSpendBesideBidsThatFollowItsCopy`.
On real processes a restore after a write-off raised the spend by 20,000 micros before the fix, and by 0 after it.

**Cost.** The copy has one more number for each campaign with presumed spend, and two for each open stream.
