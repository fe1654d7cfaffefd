# An ended campaign kept a cell's slice

**Found by** an independent test of the money protocol, by a model.

**Symptom.** After timeouts, about 60 of 200 ended campaigns still had leased money 20 s later.

**Cause.** A void offer credited the cell after it had reported the balance 0. The cell restated a balance only above its limit,
so the wallet saw nothing to recall.

**Fix.** The cell restates any balance above the reported one plus refills.

**Test.** `CellWalletTest.restatesABalanceThatAVoidOfferRaisedAfterItsReport`.

**Cost.** 8 bytes per campaign in a gateway.
