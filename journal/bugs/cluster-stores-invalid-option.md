# A misspelled node option prevented every later start

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `cluster up` stored it while the cluster ran. After `cluster down` no start succeeded, and no command removes an option.

**Cause.** Only a node that started checked the options.

**Fix.** If no node of the role is about to start, its whole command is run with `--version` first, so both the JVM and the node parse it.

**Test.** `ClusterIT.storesNoInvalidOptionOfRunningNodes`.

**Cost.** One JVM start for each such role.
