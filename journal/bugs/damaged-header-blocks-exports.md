# A damaged header of one copy blocked exports

**Found** by an independent test of receipts, by a model. After one flipped bit, exports, the status and prunes failed for a record that never existed.

**Cause.** A file without a valid header was assumed to have lost a further record, and scans required that guess.

**Fix.** The guess needs unreadable bytes after the last valid block. Scans ignore it for an open lease, and for one that its whole log settled.

**Test.** `SegmentDamageTest.claimsNoFurtherRecordForDamagedHeader` and `InventoryTest.ignoresDamagedCopyOfLogThatSettledItsLease`.

**Cost.** None.
