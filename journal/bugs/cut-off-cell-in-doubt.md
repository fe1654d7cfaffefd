# A whole cell that is cut off leaves its money in doubt

**Found by** the design's own analysis. **Open** under local durability, where no fix is possible.

**Symptom.** While a gateway, one of its bidders and that bidder's witnesses are unreachable, the cell's slices do not return (P3),
and spend reports are refused (P4).

**Why no fix exists.** Let a set of nodes send a bid without a message to any node outside it, as P2 allows a cell to do. Cut that set
off, and compare two runs: in one it gets no request, and in the other it spends its slice. The wallet receives the same messages in both.

- If it returns the slice, the second run overspends, against P1.
- If it keeps or charges the slice, the first run breaks P3.
- No one figure of spend is right in both, so a current report breaks P4 in one.

Expiry does not help: it ends the bidding, but does not say how much was bid. More witnesses only enlarge the set.

**What removes it.** The set must overlap the side that keeps the wallet, in every partition. So each bid must wait for a
majority of the replicas, which is `--receipt-durability=quorum`. It is not the default, because that round trip does not fit
10 ms on the test network, and no bid is sent during an election. See [receipt durability](../receipt-durability.md).

**Test.** `DurabilityLimitsTest.cutOffCellIsSettledUnderLocalDurability` is expected to fail: 238,000 micros are still held 30 s after
the lease expired. The same scenario passes under quorum durability.
