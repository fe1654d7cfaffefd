# An export ended before all bids of its period were sent

**Found by** an independent test of the core, by a model.

| how it showed | cause | fix |
|---|---|---|
| With a deadline of 2 s and a disk that stalled for 1.8 s, an export of a past period got 200. The prune deleted 67 of 1,970 bids that were in no file | `as_of` waits only 1 s for an offer in flight, and the export relied on it | The [gateway's time in the report](new-leader-keeps-late-as-of.md) stays at that offer's receipt until it is decided, and the export waits for that time too |
| While no stream was open, an export up to 1.5 s ahead returned at once. The prune deleted 347 of 1,310 bids | Only leases with streams were awaited | It waits until every open lease has passed its end, or the replica's clock has if there is none |

**Not chosen.** Voiding an offer after 1 s loses bids that meet their deadline. Holding `as_of` makes spend reports stale.

**Test.** `FinalDayTest.keepsExportTimeAtReceiptOfOfferThatReportTimeHasPassed`, and `ExportGapTest.refusesExportWhileOfferOfItsPeriodIsInFlight` and `waitsForEndOfPeriodWhileNoStreamIsOpen`.

**Cost.** An export gets 503 if an offer of its period stays in flight for 3 s more. One that follows the last report of a silent lease without streams waits 3 s.
