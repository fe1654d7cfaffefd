# After a change of time zone, a daily budget's timer assumed days of 24 hours

**Found by** the fault simulator, in one of 5,000 seeds with [bursts](../bursty-seeds.md).

**Symptom.** A campaign that had spent its daily budget, and whose zone had changed, got no money for 30 s, which were ten simulated days.

**Cause.** A change of zone extends the budget's period into a later day of the new zone. The leader set the campaign's timer to the estimate that the API shows,
which counts 24 hours for that day, and the start of a day resets no timer. With real days this cost nothing, because a timer is repeated after 30 s and the
estimate is exact on the period's last day.

**Fix.** Timers use the earliest start of the next period, which needs no length of a day. The API keeps the estimate.

**Test.** `TimeZoneScenarioTest`.

**Cost.** One more review of such a campaign.
