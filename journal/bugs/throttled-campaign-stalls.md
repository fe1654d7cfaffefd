# A throttled campaign waits 30 s for a refill (open)

**Symptom.** Fault seed 31979576, one of 200,000, fails the check that each paced campaign bids on a new day within 30 s. It fails on commit 8daed6d6 too.

**Cause, in part.** Just after an edit and the start of a day, `ReleaseDistributor` predicted that the campaign's money would accumulate only after 69 s, and set its timer to the maximum of 30 s. A price was released
long before that, and nothing reviewed the campaign. Cells request nothing of a throttled campaign that they hold no money of. With a longer timeout, the seed bids again 0.1 s after that timer.
Why the prediction was late is not known. Simulated days last 1.3 s, so it may ignore what a later day's start releases. The [fleet](../fleet-admission.md) also had a campaign that did not bid within 5 s of midnight.

**Not fixed.** Ending each timer at the next day's start would add a review of every throttled campaign at midnight, whose cost was not measured. `FaultSimulationTest` runs the seed, and expects the failure.
