package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.CatalogFeed;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.List;

/**
 * Makes an added exclusion bind before its acknowledgement. A gateway enforces a pause by itself, but only bidders match
 * exclusions. So the cell confirms such a revision only once every bidder that gets requests has applied it.
 */
final class ExclusionBarrier {
    private final List<BidderStream> streams;
    /** The latest revision that may have added an exclusion. */
    private long exclusionRevision;
    /** Every bidder that gets requests has the exclusions up to this version. */
    private long boundVersion;

    /** The lease has no bidder yet, and any of the entries up to {@code catalogVersion} may have exclusions. */
    ExclusionBarrier(List<BidderStream> streams, long catalogVersion) {
        this.streams = streams;
        exclusionRevision = catalogVersion;
        boundVersion = catalogVersion;
    }

    /** The cell funds no earlier revision of a campaign that is new to it. A bidder may have any revision of a list. */
    void onEntry(CatalogEntry entry, boolean isNew) {
        if (isNew ? entry.definition().isList() : entry.definition().hasExclusions()) {
            exclusionRevision = entry.revision();
        }
    }

    /** Returns whether a bidder that starts to get requests keeps what the cell has confirmed. */
    boolean admitsBidder(CatalogFeed feed) {
        return feed.getAppliedVersion() >= Math.min(exclusionRevision, boundVersion);
    }

    /** Returns the version, up to {@code catalogVersion}, that the cell may confirm. It never decreases. */
    long findBoundVersion(long catalogVersion) {
        long appliedVersion = catalogVersion;
        if (boundVersion < exclusionRevision) {
            for (BidderStream stream : streams) {
                if (stream.state == BidderStream.State.READY && stream.catalogFeed != null) {
                    appliedVersion = Math.min(appliedVersion, stream.catalogFeed.getAppliedVersion());
                }
            }
        }
        boundVersion = appliedVersion >= exclusionRevision ? catalogVersion : Math.max(boundVersion, appliedVersion);
        return boundVersion;
    }
}
