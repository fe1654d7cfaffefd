# A short CSV row undid a pause and removed the targeting

**Found by** an independent test of the clients, by a model.

**Symptom.** A row that ended after the budget made a paused campaign active, worldwide and endless. Its missing `version`
turned the conflict check off.

**Cause.** A missing cell was read as an empty one, which resets its field.

**Fix.** A missing cell is an error if it would change a stored value, or if it is the `version` of a changed campaign.
Refusing every short row was rejected, because people omit trailing empty cells.

**Test.** `CampaignCsvTest.refusesShortRowWhoseMissingCellWouldResetStoredValue` and
`readsShortRowWhoseMissingCellsResetNothing`.

**Cost.** None. The missing cells of a new campaign still count as empty.
