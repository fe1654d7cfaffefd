# The catalog grew with every revision, and its counter could overflow

**Found by** a code review, by a model. It was reproduced in a test, and not on processes.

**Symptom.** By calculation, repricing 40,000 campaigns hourly added 2.8 GB a year to each replica and gateway, and a new follower's
download walked all 350 million revisions. Revision 2^31 threw while an entry was applied, which halts every replica.

**Cause.** An array mapped every revision ever made to its campaign, and revisions were `int`.

**Fix.** A sorted map holds only the current revisions, and revisions are `long` from the ledger to the bidders.

**Test.** `AgedCatalogTest`.

**Cost.** A map entry per campaign. A replica builds the map on its event loop at the first catalog request after it loads a snapshot;
that pause was not measured. Numbers are stored with a variable length, so no stored bytes change.
