# `receipts status` passed with one copy

**Found** by an independent test of receipts, by a model. While every backup refused copies, the status passed at a lag of 10,000 records. Erasing the
gateway then lost 5,000 receipts.

**Cause.** It exempted all records after an open lease's backup position, whatever their age.

**Fix.** No record is exempt. The status notes where each log ends at the call, and waits up to 2 s for the copies of those records.

**Test.** `ReceiptLossTest.countsRecordsOfOpenLeaseThatNoBackupGets`.

**Cost.** Under load the call asks the stores again after 100 ms.
