# The longer load of `--safety-only` moved the edits away from the fault

**Found by** an independent review of the fault suite's changes, by a model.

**Symptom.** In the `kill-*` scenarios of 30 s, the budget decrease came at 13.5 s instead of 9 s, so it no longer raced the failover after the fault at 8 s.

**Cause.** The edits are at percentages of their phase, which grew with the load.

**Fix.** The phase of the edits keeps the scenario's original duration.

**Test.** `ScenarioTest.keepsTimesOfEditsWhenLoadIsExtended`.
