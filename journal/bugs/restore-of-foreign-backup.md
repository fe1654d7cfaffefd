# An upgraded cluster accepted another cluster's backup of an earlier release

**Found by.** An independent test of the restore fixes, by a model.

**How it showed.** `finish-restore` passed, and charged only the logs above the foreign backup's last lease id.

**Cause.** A backup from before 0.3.0 has no cluster id, and matched every upgraded cluster.

**Fix.** An upgraded cluster takes the time of its first audit entry as its id, which each of its earlier backups has too. A backup without an audit entry
needs `--confirm-gateways`, as does data that only earlier releases have run on: their gateways stored nothing that names a cluster.
Asking for confirmation of every old backup was rejected, because it proves nothing.

**Test.** `RestoreEvidenceTest.distinguishesBackupsOfTwoUpgradedClusters` and `asksForConfirmationIfBackupHasNoClusterIdentity`.

On real processes, with two clusters of 0.2.0, the foreign backup was refused, and the cluster's own passed without an option.

**Cost.** If the first audit file is unreadable at the upgrade, the id is random, and the cluster's own earlier backups are refused.
