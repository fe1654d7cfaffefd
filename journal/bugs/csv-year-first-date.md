# A date with the year first was misread

**Found by** an independent test of the clients, by a model.

**Symptom.** `27/01/31` became 27 January 2031 without a message.

**Cause.** Only month-first and day-first readings were compared.

**Fix.** If the first field can be a year from 2020, the date is an error that names both readings, unless another date of
the file has its year last. Choosing the nearer date was rejected as a guess.

**Test.** `CampaignCsvTest.refusesDateThatMayStartWithYearUnlessAnotherDateDecides`.

**Cost.** A lone `31/01/27` is now refused too.
