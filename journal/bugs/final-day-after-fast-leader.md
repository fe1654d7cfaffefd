Superseded by [closed days](../closed-days.md).

# A final day changed after a leader's clock had been ahead

**Found by** an independent test of the clock fixes, by a model.

**Symptom.** A leader that was 20 s ahead passed midnight, and the day was invoiced and exported. After a change of leader and a gateway's
restart, the day's row grew from 380 to 1,334 bids, and a prune deleted 954 receipts that no export had. With 65 s it needed no restart.

**Cause.** The lower bound of receipt times was in the memory of one lease. An export left gaps only for leases that lagged at its start.

**Fix.** The ledger keeps the highest `as_of` of all leases, and each report reply has it as a lower bound of receipt times. When a lease
opens before that time, or its `as_of` decreases, the ledger records a `ReopenedPeriod`. A prune of any receipt in it is refused until a later export.
On processes, the row stayed at 384 bids with 20 s, and the prune was refused with 20 and with 65 s.

**Still open.** Beyond a minute, a final day still grows, but its receipts are not pruned. Some limit is necessary: after a leader that was a year ahead,
a final day could stay final only if a year of bids were invoiced on one future day.
[Three more paths](final-day-unknown-to-ledger.md) lacked the bound.

**Test.** `ReopenedPeriodTest`, and `ExportGapTest.keepsBidThatFollowsExportUnderLeaderThatWasAhead`.

**Cost.** One more field in the snapshot, in `MissedReceipts` and in the report reply. After the leader's time has moved back, a prune needs another export of that period, even if no receipt is new.
