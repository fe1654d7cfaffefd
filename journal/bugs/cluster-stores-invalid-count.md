# `cluster up` stored `bidder:--count=0`

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The next start of a bidder failed.

**Cause.** The range of `--count` was checked only when the bidder ran.

**Fix.** The check of the options includes it.

**Test.** `ClusterIT.storesNoInvalidOptionOfRunningNodes`.

**Cost.** None.
