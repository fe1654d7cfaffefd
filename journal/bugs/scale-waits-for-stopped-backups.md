# `cluster scale` could not settle a gateway whose backups had crashed too

**Found by** an intermittent failure of `ReceiptsIT`.

**Symptom.** With three of four gateways killed, scaling in failed after 60 s with an unsettled lease.

**Cause.** It started one crashed gateway at a time. A log settles its lease only if one of its backups answers, and both were on
the other crashed gateways.

**Fix.** If any surplus gateway is needed, all of them start before the first leaves.

**Test.** `ReceiptsIT.settlesCrashedGatewaysAndCopiesTheirReceiptsBeforeScalingIn`, which has that placement of backups only in
some runs.

**Cost.** None known.
