# An edit of an ended campaign got 503

**Found by** a reading of the code, by a model, and reproduced in a test.

**Symptom.** While one lease confirmed nothing, any edit of a paused or ended campaign could wait 5 s and get 503, although that cell knew that the campaign had stopped.

**Cause.** Every change that left a campaign stopped waited until each cell had its latest revision.

**Fix.** The ledger keeps, per campaign, the latest end time among the earlier definitions that a cell may still have. An edit does not wait unless that time is after its own end time, and after a minute ago.

**Not chosen.** Waiting for the revision that stopped the campaign. A cell is sent only the latest revision of each campaign, so it can pass that number without having it.

**Test.** `AdminApiTest.acknowledgesEditOfStoppedCampaignUnlessCellMayHaveAnActiveDefinition`.

**Cost.** 8 bytes per campaign. The first edit after an upgrade or a restore still waits if a lease lacks the previous revision.
