# JSON imports refused three valid values

**Found by** an independent test of the admin API, by a model, and by importing files as other programs write them.

**Symptom.** These got 400: `"version": ""`, although the error said "or empty"; a name of 100 emoji, against a limit of 128 characters;
and `2027-01-15 00:00:00Z`, which RFC 3339 allows.

**Cause.** Only `null` counted as an empty version, lengths were counted in UTF-16 units, and the JDK's parser requires the `T`.

**Fix.** All three are accepted. Lengths are counted in code points, as in `openapi.yaml`.

**Tests.** `CampaignEditApiTest.acceptsEmptyVersionInJson`, `CampaignJsonTest.countsLengthOfNameInCodePoints` and `acceptsSpaceBetweenDateAndTime`.

**Cost.** An id can have 512 bytes instead of 384.
