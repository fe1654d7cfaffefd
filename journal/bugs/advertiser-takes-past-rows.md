Superseded by [the advertiser of spend](../advertiser-cutoff.md).

# A new advertiser took over final invoice rows

**Found** as a documented limit that contradicts "a day is final", and shown by a unit test.

**Cause.** Rows were labelled with the campaign's current advertiser.

**Fix.** The ledger keeps each replaced advertiser with the day of the change, and a row gets the advertiser at the end of its day.
Reading that from the audit log was rejected, because each invoice would read every edit since its first day. The rows of a restore's placeholder still move.

A second independent test, by a model, found that a replica whose clock was 30 days ahead delayed the change by as long. The change is now dated
within a minute of the open leases' last report. While no lease was open, a replica whose clock was behind still changed a final day.
The leader now commits its day within 100 ms of midnight, and such a change is dated on that day or the next.

**Test.** `DailySpendTest.keepsRowsOfFinalDaysWithFormerAdvertiser` and `ReceiptApiTest.datesAdvertiserChangeByLeaderWithoutLease`.

**Cost.** One entry in the ledger for each change. Correcting a wrong advertiser no longer moves earlier days. Changes made by earlier
releases stay applied to all rows.
