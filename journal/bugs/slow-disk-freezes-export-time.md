Superseded by [the export barrier](../export-barrier.md).

# A slow disk made exports of fully reported periods fail

**Found by** an independent test of [the fix that caused it](export-passes-offer-in-flight.md), by a model.

**Symptom.** With a deadline of 3 s and syncs of 1.2 s, exports got 503 although `as_of` had passed their end 10 to 16 s earlier.

**Cause.** The gateway's time in the report did not increase while any offer was over 1 s old. Under continuous load, one always was.

**Fix.** It [increases](open-export-passes-offer-on-slow-leader.md) as soon as the offers that were in flight at its previous increase are decided.
For a gateway whose clock is behind, an increase therefore confirms only the `as_of` that preceded the previous one. On processes, those exports now get 200.

**Test.** `FinalDayTest.advancesGatewayTimeWhileSlowOffersOverlap`, and `ExportGapTest.refusesExportOfTimeThatSlowGatewayPassedBetweenTwoIncreases` for the second rule.

**Cost.** If a gateway's clock is behind, an export of the last moments waits for one more report.
