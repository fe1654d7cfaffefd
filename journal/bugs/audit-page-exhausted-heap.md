# Listing the audit log stopped replicas

**Found by** an independent test of the admin API, by a model. A code review by a model found the overflow.

**Symptom.** After 1,000 edits of a list of 10,000 domains, one page had 600 MB. Two listings stopped two of three replicas with 2 GB
of heap. Separately, every page failed once the log had more than 2^31 entries.

**Cause.** Pages were bounded by their number of entries alone, and a page token was an `int`.

**Fix.** A page of the audit log or of campaigns ends once it has 8 MiB of text (`JsonPage`). Streaming would only have moved the
600 MB to the client. Page tokens are `long`.

**Tests.** `LargeInputTest.endsPagesOfLargeEntriesEarlyAndOmitsNone` and `pagesAuditLogPastVersionsOf32Bits`.

**Cost.** A page before the last can have fewer than `page_size` entries.
