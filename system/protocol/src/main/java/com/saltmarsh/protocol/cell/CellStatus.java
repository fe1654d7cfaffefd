package com.saltmarsh.protocol.cell;

/**
 * A gateway's state, for metrics.
 *
 * @param leaseId 0 if the gateway has no lease
 * @param readyBidderCount the standalone bidders that can take requests
 * @param blockedStreamCount the standalone bidders that get no requests, because their new or their retained offers lack copies
 * @param lackingPricerCount the bidders that get no requests, because they lack the cluster's pricer
 * @param requiredBidderCount the standalone bidders that the offered requests need at the target utilization
 * @param reportAgeNanos the time since the last answered report was first sent
 * @param backupLagRecords the synced log records that the backup does not have yet
 */
public record CellStatus(
        long leaseId,
        int readyBidderCount,
        int degradedStreamCount,
        int blockedStreamCount,
        int lackingPricerCount,
        double requiredBidderCount,
        int inFlightRequestCount,
        long catalogVersion,
        long reportAgeNanos,
        long backupLagRecords) {}
