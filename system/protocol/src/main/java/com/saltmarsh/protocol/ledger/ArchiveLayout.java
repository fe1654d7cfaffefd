package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Extent;
import java.util.List;
import java.util.stream.Stream;

/**
 * The keys under which a cluster's records are in the receipt archive, which other clusters can share.
 *
 * <p>Lease ids repeat between clusters, so a <i>scoped</i> key starts with the cluster id. Releases before 0.4.0 wrote
 * <i>legacy</i> keys, which name only the lease. Nothing in such an object proves its owner, so it is never written or
 * deleted, and is read only for {@code legacyExtents}.
 *
 * @param clusterId 0 if the cluster has none yet, and so has no scoped key
 */
public record ArchiveLayout(long clusterId, List<Extent> legacyExtents) {
    public static final ArchiveLayout NONE = new ArchiveLayout(0, List.of());

    public static ArchiveLayout of(LedgerView ledger) {
        ArchiveIndex index = ledger.getArchiveIndex();
        return new ArchiveLayout(
                index.clusterId() != 0
                        ? index.clusterId()
                        : ledger.getClusterHistory().clusterId(),
                index.listLegacyExtents());
    }

    public static String formatLegacyDirectory(long leaseId) {
        return "lease-" + leaseId;
    }

    public static String formatScopedDirectory(long clusterId, long leaseId) {
        return "cluster-" + clusterId + "/" + formatLegacyDirectory(leaseId);
    }

    /** Returns the directory from which the record at {@code position} is read. */
    public String formatDirectory(long leaseId, long position) {
        return legacyExtents.stream().anyMatch(extent -> extent.containsPosition(leaseId, position))
                ? formatLegacyDirectory(leaseId)
                : formatScopedDirectory(clusterId, leaseId);
    }

    /** Returns the records of {@code extents}, split so that each extent has one directory. */
    public List<Extent> splitByDirectory(List<Extent> extents) {
        return Stream.concat(
                        Extent.intersectExtents(extents, legacyExtents).stream(),
                        Extent.subtractExtents(extents, legacyExtents).stream())
                .toList();
    }

    public ArchiveLayout withoutLegacyExtents() {
        return new ArchiveLayout(clusterId, List.of());
    }

    /** Returns the part of this layout that a read of one log needs. */
    public ArchiveLayout selectLease(long leaseId) {
        return new ArchiveLayout(
                clusterId,
                legacyExtents.stream()
                        .filter(extent -> extent.leaseId() == leaseId)
                        .toList());
    }
}
