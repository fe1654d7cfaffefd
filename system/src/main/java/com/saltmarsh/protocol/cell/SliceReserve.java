package com.saltmarsh.protocol.cell;

/**
 * Keeps thin slices for the offers whose grant is overdue. While many offers need a grant, such a slice would last only
 * milliseconds and save no message. As a reserve, it lets the right campaign win through a short stall of a bidder, a
 * disk or the wallet. See journal/stalls.md.
 */
final class SliceReserve {
    private static final int SAMPLE_COUNT = 32;
    private static final double MIN_GRANT_SHARE = 0.25;
    private static final int MAX_SLICE_PRICES = 32;

    /** The moving average of the share of offers that need a grant. */
    private double grantShare;

    void recordOffer(boolean needsGrant) {
        grantShare += ((needsGrant ? 1 : 0) - grantShare) / SAMPLE_COUNT;
    }

    boolean isActive() {
        return grantShare > MIN_GRANT_SHARE;
    }

    /** Returns whether the slice is too thin for the present demand. */
    boolean isThin(CellAccount account) {
        return isActive() && account.limitMicros < MAX_SLICE_PRICES * account.getBidPriceMicros();
    }

    boolean isReserved(CellAccount account) {
        return isThin(account)
                && account.unusedGrantMicros == 0
                && !account.recallDeferred
                && !account.exhausted
                && !account.advanced;
    }
}
