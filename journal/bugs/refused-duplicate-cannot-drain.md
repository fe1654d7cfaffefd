# A refused duplicate gateway could not drain

**Found by** an independent test of the funding fixes, by a model.

**Symptom.** It exited with 1 after the drain timeout.

**Cause.** The [confirmation of a drain](drain-with-unsettled-lease.md) waited for the lease of the other process.

**Fix.** A lease that is reporting on another connection does not count.

**Test.** `DuplicateGatewayTest.refusedDuplicateDrainsWhileTheHolderServes`.

**Cost.** None known.
