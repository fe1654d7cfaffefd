# The bidders of `--count` outlived their parent

**Found by** a model, from the source. A test reproduced it on processes.

**Symptom.** After SIGKILL of the parent, its bidders kept their ports and directories, so the command could not be started again.

**Cause.** Only the parent's shutdown hook stopped them.

**Fix.** A child drains when its standard input ends, which the kernel ensures at the parent's exit.

**Test.** `DeploymentIT.bidderDrainsWhenItsParentIsKilled`.

**Cost.** One blocked thread per child.
