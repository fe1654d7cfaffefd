package com.saltmarsh.protocol.ledger;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Summaries of the leases' progress, so that an import or a listing does not visit every lease for each campaign. */
final class LeaseOrder {
    private final LeaseTable leases;
    private @Nullable List<CellLease> leasesByAsOf;
    private long minCatalogVersion = -1;

    LeaseOrder(LeaseTable leases) {
        this.leases = leases;
    }

    /** Precedes each entry. No entry reads a summary and then changes a lease. */
    void invalidateSummaries() {
        leasesByAsOf = null;
        minCatalogVersion = -1;
    }

    /** Returns the leases in ascending order of their {@code asOfMillis}. */
    List<CellLease> listByAsOf() {
        if (leasesByAsOf == null) {
            leasesByAsOf = leases.getLeases().stream()
                    .sorted(Comparator.comparingLong(lease -> lease.progress.asOfMillis()))
                    .toList();
        }
        return leasesByAsOf;
    }

    /** Returns the catalog version that every lease has confirmed. */
    long getMinCatalogVersion() {
        if (minCatalogVersion < 0) {
            minCatalogVersion = leases.getLeases().stream()
                    .mapToLong(lease -> lease.progress.catalogVersion())
                    .reduce(Long.MAX_VALUE, Math::min);
        }
        return minCatalogVersion;
    }
}
