Superseded by [write preconditions](../write-preconditions.md).

# The command line's import lost every attempt during edits

**Found by** an independent test of [the order of writes](concurrent-writes-superseded.md), which caused it, by a model.

**Symptom.** `campaign import` of one row failed with 503 while four closed loops edited its campaign.

**Cause.** The expected retry named a campaign, and an import's request names none. The retry therefore waited for the earlier writes, whose commits superseded it.

**Fix.** The expected retry of an import names no campaign. Other writes wait 200 ms for it to arrive, and then up to 4 s for it to end.

**Test.** `AbandonedWriteTest.appliesRetriedImportBeforeTheWritesThatWaitForIt`.

**Cost.** The overtaken writes of its campaigns get 503: 8 of 365 edits during two imports.
