# A lease from a newly formatted wallet hid a receipt of the old cluster

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a mistaken `wallet format` and the documented restore, an export lacked a sent bid, or `finish-restore` was refused.

**Cause.** A gateway takes a lease before it [learns whose wallet that is](foreign-wallet-deletes-receipts.md), and lease ids repeat. Its drain wrote a closing record
at position 2 of a log that it did not have. The real log has its first receipt there, and a scan could read either.

**Fix.** A log with only its opening record gets no closing record, unless the store has verified its wallet or has never had one. The opening record is the same in every log,
and a gateway appends no receipt before it is admitted.

Opening no log until then was rejected by reasoning. A lease reports only once its log is open, and a round of memberships can take 1 s while a node is down, which exceeds the fence.

**Test.** `RestoreEvidenceTest.writesNoFalseRecordUnderLeaseOfFormattedWallet`.

**Cost.** None known.
