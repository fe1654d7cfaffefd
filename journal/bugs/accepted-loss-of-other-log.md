# Another log's loss passed for the accepted one

**Found by.** A tester's reading of the code, by a model. A unit test showed it.

**How it showed.** A loss was accepted while its nodes were stopped. They returned when another log with the same amount was unreachable, and that log's bids were never invoiced.

**Cause.** An unchanged amount counted as an unchanged loss, even if the accepted one named no records that could be checked.

**Fix.** It counts only if each accepted log has a recorded gap that is still unreadable.

**Test.** `ReceiptLossTest.invoicesLogThatWasUnreachableWhenAcceptedLossOfSameAmountReturned`.

**Cost.** None known.
