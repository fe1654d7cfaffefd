package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Receipt;
import java.time.Duration;

/** The receipt log of one lease, and how far it is appended, synced and backed up. */
final class LeaseLog {
    private static final Duration STALL_TIMEOUT = Duration.ofMillis(250);

    private final long leaseId;
    private final ReceiptLog log;
    private final Ticker ticker;
    private final LedgerClock ledgerClock;
    private long appendedPosition = 1;
    private long receiptPosition = 1;
    private long requestedPosition;
    private long tickRequestedPosition;
    private long syncedPosition;
    private long backedUpPosition;
    private long lastProgressNanos;
    private long lastReceiptMillis;

    LeaseLog(long leaseId, ReceiptLog log, Ticker ticker, LedgerClock ledgerClock) {
        this.ledgerClock = ledgerClock;
        this.log = log;
        this.leaseId = leaseId;
        this.ticker = ticker;
        log.openLog(leaseId);
    }

    /** Returns ledger time, but no less than the time of the previous receipt, so that the log is ordered by time. */
    long getTimeMillis() {
        return Math.max(ledgerClock.getEpochMillis(), lastReceiptMillis);
    }

    long getLastReceiptMillis() {
        return lastReceiptMillis;
    }

    LedgerClock getLedgerClock() {
        return ledgerClock;
    }

    long appendReceipt(Receipt receipt) {
        lastReceiptMillis = receipt.timeMillis();
        appendedPosition = log.appendReceipt(receipt);
        receiptPosition = appendedPosition;
        return appendedPosition;
    }

    /** See {@link ReceiptLog#appendEncodedReceipt}. */
    long appendReceipt(
            long streamId, long sequence, int campaignIndex, long priceMicros, long timeMillis, ByteRange encodedIds) {
        lastReceiptMillis = timeMillis;
        appendedPosition =
                log.appendEncodedReceipt(streamId, sequence, campaignIndex, priceMicros, timeMillis, encodedIds);
        receiptPosition = appendedPosition;
        return appendedPosition;
    }

    /** Appends the outcomes of {@code count} sent offers from {@code firstSequence} on, and returns the last position. */
    long appendSentOutcomes(long streamId, long firstSequence, int count) {
        for (int index = 0; index < count; index++) {
            appendedPosition = log.appendOutcome(streamId, firstSequence + index, true);
        }
        return appendedPosition;
    }

    long appendOutcome(Receipt receipt, boolean sent) {
        appendedPosition = log.appendOutcome(receipt.streamId(), receipt.sequence(), sent);
        return appendedPosition;
    }

    /**
     * No response waits for an outcome, so outcomes share the sync of a later receipt. They get their own only after a
     * tick without a sync, because the next receipts would have to wait for it.
     */
    void requestSync(boolean ticked) {
        boolean includesOutcomes = ticked && requestedPosition == tickRequestedPosition;
        if (ticked) {
            tickRequestedPosition = requestedPosition;
        }
        if ((includesOutcomes ? appendedPosition : receiptPosition) > requestedPosition) {
            if (syncedPosition >= requestedPosition) {
                lastProgressNanos = ticker.getRunningNanos();
            }
            requestedPosition = appendedPosition;
            log.requestSync();
        }
    }

    void onSynced(long position) {
        syncedPosition = Math.max(syncedPosition, position);
        lastProgressNanos = ticker.getRunningNanos();
    }

    void onBackedUp(long position) {
        backedUpPosition = Math.max(backedUpPosition, position);
    }

    long getLeaseId() {
        return leaseId;
    }

    boolean hasUnsyncedReceipts() {
        return syncedPosition < receiptPosition;
    }

    long getSyncedPosition() {
        return syncedPosition;
    }

    long getBackedUpPosition() {
        return backedUpPosition;
    }

    boolean isStalled() {
        return syncedPosition < requestedPosition && ticker.hasElapsed(lastProgressNanos, STALL_TIMEOUT);
    }
}
