# Presumed rows were on the bidder's clock

**Found** by an independent test of receipts, by a model. With the bidders two days behind, a gateway's crash added four rows to a final day.

**Cause.** A bidder or witness dated an offer without an outcome itself.

**Fix.** The ledger dates a presumed receipt when it charges it: at the stream's previous confirmed bid, and not before the lease's `as_of`.
Sending the gateway's time with each batch would not have kept a delayed offer off a final day.

**Test.** `FinalDayTest.ignoresBiddersClockInPresumedReceipt`.

**Cost.** A presumed receipt's time can be early by the age of its gateway's last report. One that arrives after a write-off keeps the
bidder's time, and its adjustment cancels it in the rows.
