# The verifier passed a replica that refused every report

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** One of two wallet URLs answered all 61 spend requests with 503 in a run without faults, which was `valid`.

**Cause.** The generator repeated the poll on the next replica, and recorded only that answer.

**Fix.** It also records the failure of a replica that was serving before the poll and passes `/readyz` after it. Recording
every failure was rejected, because a drain and a start are no faults.

**Test.** `LoadGeneratorTest.recordsRefusedReportOnlyOfReadyReplica`.

**Cost.** One probe per failed attempt. A replica that also fails `/readyz` still counts as drained.
