# A disk that returned EIO counted as a copy

**Found** by an independent test of receipts, by a model. The status passed with two readable copies, and after a drain the repair stayed at one.

**Cause.** Only read errors after a segment's header counted as damage. The repair always copied from the first holder.

**Fix.** A failed read of the header is damage too, also in an open segment at a start, which it had prevented. A file that cannot be
opened is not listed until it can be: the cause may be a lack of descriptors. The repair changes its source after a failure.

**Test.** The three tests of unreadable segments in `SegmentDamageTest`, and `ReplicationRepairTest.copiesFromAnotherHolderAfterFailedTransfer`.

**Cost.** None. A segment still counts until a scan, a repair or the scrubber reads it.
