# Markup was taken for the header of a CSV file

**Found by** an independent test of the clients, by a model.

**Symptom.** A file with semicolons, tabs or bars got 400 if a markup had `showAd(slot, id, width, height)`.

**Cause.** 50 rows were searched with the comma before the first row was tried with another separator.

**Fix.** The separator that gives the earliest header is used.

**Test.** `CampaignCsvTest.selectsSeparatorOfEarliestHeader`.

**Cost.** None.
