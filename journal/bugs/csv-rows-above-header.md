# Campaign rows above a CSV header were dropped

**Found by** an independent test of the admin API, by a model.

**Symptom.** An export that was sorted together with its header got 200, and 3 of its 5 pauses were not applied.

**Cause.** Up to 49 rows above the header were taken for titles, unread.

**Fix.** Those rows are split into the header's columns. One is an error if its id is stored, if it adds cells to a campaign
below the header, or if it has the budget, price and creative id of a new campaign.

**Not chosen.** Refusing only rows that parse as valid campaigns would still drop a row that also has a typing error.
Refusing every row with two cells would refuse titles such as `Exported,2027-01-05`.

**Test.** `CampaignCsvTest.refusesCampaignRowsAboveHeaderAndAcceptsTitles`.

**Cost.** A title that equals the id of a stored campaign, which the file does not list, gets 400.
