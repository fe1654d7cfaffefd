Superseded by [the export barrier](../export-barrier.md).

# A slow replica answered an export of a past period without the bids of a silent cell

**Found by** an independent test of [an earlier fix](open-export-on-slow-clock.md), by a model.

**Symptom.** A replica was 5 s behind, and the only cell had been cut off for 4 s. An export that had ended 0.5 s ago got 200, and lacked 348 of 733 bids.

**Cause.** The replica learns the leader's time only from the leases. With none reporting, it took `to` for a future time, and a timeout was then no error.

**Fix.** If `to` is at most a minute ahead, the export waits for every lease with streams, and otherwise gets 503. On processes that export now gets 503.

**Test.** `ExportGapTest.refusesExportThatEndsSecondsAfterSilentLeaseAndSlowReplica`.

**Cost.** While a lease is silent or in doubt, an export that ends within the next minute needs `allow_incomplete`.
So does one while a gateway's syncs take 800 ms (3 of 3 exports), because three increases of its time do not fit in 3 s.

**Still open.** If `to` follows both the replica's clock and the last report by over a minute, the symptom remains
(`refusesExportThatEndsMinutesAfterSilentLeaseAndSlowReplica`, expected to fail). The replica cannot tell that from an unfinished period.

**Not chosen.** A 503 for every `to`. One silent lease would then refuse the export of the current month, which the manual allows.
Asking the leader for its time needs a protocol change, and does not help if the leader is the slow replica.
