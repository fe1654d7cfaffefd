Superseded by [ledger time](../ledger-time.md).

# Presumed rows were on the bidder's clock

**Found** by an independent test of receipts, by a model. With the bidders two days behind, a gateway's crash added four rows to a final day.

**Cause.** A bidder or witness dated an offer without an outcome itself.

**Fix.** The ledger checks a presumed receipt's time when it charges it. Unless that is within 60 s after the stream's previous confirmed bid
and the lease's `as_of`, it takes the later of those. A first version always did, which dated receipts before their requests, and
failed 11 of 8,000 simulator seeds.
Sending the gateway's time with each batch would not have kept a delayed offer off a final day.

**Test.** `FinalDayTest.ignoresBiddersClockInPresumedReceipt`.

**Cost.** With a wrong clock, a presumed receipt's time can be early by the age of its gateway's last report, or late by 60 s. One that arrives after a write-off keeps the
bidder's time, and its adjustment cancels it in the rows.
