# A remainder split between the asking cell and the wallet refused a floor

**Found by** an independent test of the funding fixes, by a model.

**Symptom.** 3 to 9 of 200 campaigns missed an impression with a floor, with 5 to 10% left.

**Cause.** The wallet deferred a request only for the money of other cells.

**Fix.** It also counts the asking cell's balance, up to just under one price. Two runs then had 0 and 1 of 200. [Later fixes](small-budgets-miss-at-long-deadline.md)
removed more causes.

**Test.** `RemainderTest.floorIsPaidFromMoneyThatIsSplitBetweenTheCellAndTheWallet`.

**Cost.** A campaign's last refusal can wait for one more report.
