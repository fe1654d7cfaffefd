package com.saltmarsh.protocol.ledger;

import java.util.List;

/**
 * What a later restore must know about the cluster's past, apart from its leases.
 *
 * @param clusterId a random number that a restore keeps; 0 until the first leader has drawn it
 * @param revision rises with each admission and removal of gateways
 * @param unadmittedNames the new gateways that no earlier gateway has stored yet. They do not bid.
 * @param restores every known restore, including those whose ledger a later restore replaced
 * @param isComplete no release before 0.3.0, which recorded no history, has run this cluster
 */
public record ClusterHistory(
        long clusterId,
        long revision,
        List<String> unadmittedNames,
        boolean hasRemovedGateway,
        List<Restore> restores,
        boolean isComplete) {
    public static final ClusterHistory EMPTY = new ClusterHistory(0, 0, List.of(), false, List.of(), true);

    /**
     * The start of a ledger that branches from a backup.
     *
     * @param backupRestoreId the restore id of the ledger that the backup saved
     * @param campaignCount the campaign indexes from this one on can name different campaigns in the two ledgers
     * @param campaignVersion the audit logs of the two ledgers are equal up to this version
     * @param lastId the new ledger's lease ids start above this one
     */
    public record Restore(long restoreId, long backupRestoreId, int campaignCount, long campaignVersion, long lastId) {}
}
