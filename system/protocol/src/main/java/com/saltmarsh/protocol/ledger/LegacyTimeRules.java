package com.saltmarsh.protocol.ledger;

import java.util.function.Supplier;

/** Replays the entries of format version 3, whose times came from the wall clocks of single nodes. */
final class LegacyTimeRules {
    private static final long TOLERANCE_MILLIS = 60_000;

    /** The lower bound for the presumed receipts of a lease that an entry of version 3 opens. */
    private long maxAsOfMillis;

    LegacyTimeRules(long maxAsOfMillis) {
        this.maxAsOfMillis = maxAsOfMillis;
    }

    long getMaxAsOfMillis() {
        return maxAsOfMillis;
    }

    void raiseMaxAsOf(long millis) {
        maxAsOfMillis = Math.max(maxAsOfMillis, millis);
    }

    /** Applies a {@code rule} that can change the {@code asOfMillis} of the lease. */
    CommandResult updateLeaseTime(CellLease lease, int formatVersion, Supplier<CommandResult> rule) {
        long previousMillis = lease.progress.asOfMillis();
        long minReceiptMillis = lease.getMinReceiptMillis();
        CommandResult result = rule.get();
        if (formatVersion == 3) {
            long asOfMillis = lease.progress.asOfMillis();
            lease.minReceiptMillis = minReceiptMillis - asOfMillis > TOLERANCE_MILLIS ? 0 : minReceiptMillis;
            recordAsOf(previousMillis, asOfMillis);
        }
        return result;
    }

    CommandResult lowerAsOf(CellLease lease, long asOfMillis) {
        return updateLeaseTime(lease, 3, () -> {
            lease.progress = lease.progress.withTimes(
                    Math.min(lease.progress.asOfMillis(), asOfMillis), lease.progress.receiptsUntilMillis());
            return new CommandResult.Applied();
        });
    }

    void onLeaseOpened(long timeMillis) {
        recordAsOf(maxAsOfMillis, timeMillis);
    }

    private void recordAsOf(long previousMillis, long asOfMillis) {
        if (asOfMillis > previousMillis) {
            raiseMaxAsOf(asOfMillis);
        } else if (asOfMillis < previousMillis && asOfMillis < maxAsOfMillis - TOLERANCE_MILLIS) {
            maxAsOfMillis = asOfMillis;
        }
    }

    static long computePresumedMillis(long receiptMillis, long earliestMillis) {
        return receiptMillis >= earliestMillis && receiptMillis - earliestMillis <= TOLERANCE_MILLIS
                ? receiptMillis
                : earliestMillis;
    }

    /**
     * Prepares a lease of an earlier release for the first stamp of ledger time. It keeps the earlier of its leader's and
     * its gateway's time. If that follows {@code firstStampMillis}, both clocks were ahead, and it proves nothing.
     */
    static void convertLeaseTimes(CellLease lease, long firstStampMillis) {
        lease.minReceiptMillis = Math.min(lease.getMinReceiptMillis(), firstStampMillis);
        long reportedMillis = lease.getReceiptsUntilMillis() > firstStampMillis ? 0 : lease.getReceiptsUntilMillis();
        lease.progress = lease.progress.withTimes(reportedMillis, reportedMillis);
    }
}
