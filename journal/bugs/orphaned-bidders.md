# The bidders of `--count` outlived their parent

**Found by** a model, from the source. A test reproduced it on processes.

**Symptom.** After SIGKILL of the parent, its bidders kept their ports and directories, so the command could not be started again.

**Cause.** Only the parent's shutdown hook stopped them.

**Fix.** A child drains when its standard input ends, which the kernel ensures at the parent's exit.

That fix had two defects, which a model found in the source. A restart during the drain started bidders that found their directories locked,
and exited for good: the parent now waits up to 15 s for the locks, and starts none if one stays locked. Each SIGTERM also logged the parent's
exit, because `Process.destroy` closes the child's standard input: the parent now only sends the signal.

**Tests.** `DeploymentIT.bidderDrainsWhenItsParentIsKilled`, `restartedParentWaitsForBidderThatStillDrains` and `bidderLogsNoLossOfParentThatDrainsIt`.

**Cost.** One blocked thread per child. A duplicate command fails only after 15 s.
