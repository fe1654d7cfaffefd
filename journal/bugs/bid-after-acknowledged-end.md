# A campaign bid after its past end time was acknowledged

**Found by** a code review, by a model. The simulator reproduced it on 1 of 600 seeds, once its edits included end times.

**Symptom.** A gateway sent a bid after the edit that ended the campaign had been answered.

**Cause.** The gateway voided offers in flight only for a pause. With committed grants, the edit also did not wait for a cell
without money, although the ledger refuses an appended grant or refill only for a paused campaign.

**Fix.** The gateway voids each offer whose revision may no longer be funded. An end time waits for every open lease.

**Tests.** `EndTimeTest`, `PredictedReceiptTest.sendsNoBidForACampaignThatIsEndedDuringTheSync`, and `bin/simulate faults`.

**Cost.** With committed grants, such an edit waits for an unreachable cell's fence, even if that cell holds none of the money.
