# The verifier passed a replica that refused every report

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of two wallet URLs answered all 61 spend requests with 503 in a run without faults, which was `valid`.

**Cause.** The generator repeated the poll on the next replica, and recorded only that answer.

**Fix.** It records each replica's failure, unless that replica stops responding within 5 s (a drain), or has just started and is
ready within 60 s. A first fix excused every replica that failed `/readyz`, however long it did.

**Test.** `LoadGeneratorTest.recordsRefusedReportOfRunningReplica`, `RefusalTrackerTest`.

**Cost.** One probe per failed attempt.
