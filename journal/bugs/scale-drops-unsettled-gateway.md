# `cluster scale` dropped a gateway whose lease was in doubt

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** It warned and exited with 0. `cluster up` no longer started the gateway, and 207,000 micros stayed in doubt.

**Cause.** The wallet's refusal to unregister it was only printed.

**Fix.** The gateway is started so that its log settles the lease. If that takes over 60 s, or any other step fails, it stays in `cluster.json` and the command fails.

**Test.** `ReceiptsIT.settlesCrashedGatewaysAndCopiesTheirReceiptsBeforeScalingIn`.
