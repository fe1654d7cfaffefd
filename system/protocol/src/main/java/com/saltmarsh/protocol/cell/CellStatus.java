package com.saltmarsh.protocol.cell;

/**
 * A gateway's state, for metrics.
 *
 * @param leaseId 0 if the gateway has no lease
 * @param readyBidderCount the standalone bidders that can take requests
 * @param blockedStreamCount the standalone bidders that get no requests, because their new or their retained offers lack copies
 * @param reportAgeNanos the time since the last answered report was first sent
 * @param backupLagRecords the synced log records that the backup does not have yet
 */
public record CellStatus(
        long leaseId,
        int readyBidderCount,
        int degradedStreamCount,
        int blockedStreamCount,
        int inFlightRequestCount,
        long catalogVersion,
        long reportAgeNanos,
        long backupLagRecords) {}
