# The verifier reported a correct 409 as a violation

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `--phase edits,campaigns=4,share=1` at 500 requests/s violated Edits on a healthy cluster.

**Cause.** The lowered budget assumed 40 requests/s, so it was below the spend, and every refusal counted.

**Fix.** The budgets follow the phase's share. Random demand can still pass a budget early, so the verifier also accepts a
refused decrease that the campaign's bids had passed.

**Test.** `VerifierTest.derivesEditedBudgetsFromTrafficShare` and `allowsRefusedDecreaseOnlyBelowSpend`.

**Cost.** Workloads have revision 2, whose records 0.2.0 refuses. Phases without `share` are unchanged.
