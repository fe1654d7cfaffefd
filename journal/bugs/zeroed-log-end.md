# A log whose end read as zeros settled its lease

**Found** by an independent test of receipts, by a model. With the last 4 KiB zeroed and the only bidder dead, 10 received bids were never charged.

**Cause.** Zeros from a sector boundary counted as proof of a torn write. Lost sectors have the same bytes.

**Fix.** After each sync the gateway writes its position to a file that it never syncs. A log that ends before that position is damaged.

The first fix required `lease confirm-log` for every end without a marker. That made an ordinary power loss wait for an operator, who
knows no more than the gateway does. What remains is a power loss together with a disk that loses synced sectors, which are newer
than that file's last writeback and on no other node. Only a second sync for each bid could tell that from a torn write.

**Test.** `LogRecoveryTest.refusesLogWhoseSyncedBlocksBecameZeros` and `refusesFileThatWasRolledBackInPlace`.

**Cost.** One write of 24 bytes to the page cache for each sync, on the bid path. It was not timed.
