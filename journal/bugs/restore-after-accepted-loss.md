# A restore accepted a truncated log after an accepted loss

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `finish-restore` passed without a warning, spend fell from 500,000 to 100,000 micros, and 1,000,000 were bid on a budget of 600,000.

**Cause.** The recorded length of a closed log came from what the stores still held, and was never compared with what the ledger had charged.

**Fix.** Each membership has the ledger's confirmed total and the reported sequence of each open stream. A restore sums the same bids, and is refused if they fall short.
Adding the accepted loss to the recorded length was rejected: the ledger's backup position lags, so a log's end can also be lost without any accepted loss.

The lengths are now also recorded while two hosts are unreachable. A new leader used to erase them then, which refused a later restore.

**Test.** `RestoreSettlementsTest.refusesRestoreThatLacksChargedBid`, with and without an accepted loss, and `restoresSettlementThatWasCopiedWhileTwoHostsWereUnreachable`.

**Cost.** A few bytes for each open stream in each membership.
