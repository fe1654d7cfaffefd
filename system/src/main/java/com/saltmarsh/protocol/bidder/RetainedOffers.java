package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Outcome;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bidder's copy of a stream's recent offers, from which the stream can be closed without its gateway. */
final class RetainedOffers {
    private static final class Entry {
        final String requestId;
        final Offer offer;
        final long timeMillis;

        @Nullable
        Outcome outcome;

        Entry(String requestId, Offer offer, long timeMillis) {
            this.requestId = requestId;
            this.offer = offer;
            this.timeMillis = timeMillis;
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private long firstSequence;
    private long decidedSequence;
    private long logPosition;

    int size() {
        return entries.size();
    }

    long getNextSequence() {
        return firstSequence + entries.size();
    }

    /** Returns the first sequence whose outcome is unknown. */
    long getDecidedSequence() {
        return decidedSequence;
    }

    void addOffer(String requestId, Offer offer, long timeMillis) {
        entries.add(new Entry(requestId, offer, timeMillis));
    }

    void applyUpdate(StreamUpdate update) {
        for (Outcome outcome : update.outcomes()) {
            getEntry(outcome.sequence()).outcome = outcome;
        }
        while (decidedSequence < getNextSequence() && getEntry(decidedSequence).outcome != null) {
            decidedSequence++;
        }
        if (update.releasedSequence() > firstSequence) {
            entries.subList(0, Math.toIntExact(update.releasedSequence() - firstSequence))
                    .clear();
            firstSequence = update.releasedSequence();
        }
        logPosition = update.logPosition();
    }

    RecoveryReport createRecoveryReport(long streamId, long incarnation) {
        List<RecoveredReceipt> receipts = new ArrayList<>();
        for (Entry entry : entries) {
            Outcome outcome = entry.outcome;
            if (outcome == null) {
                // The gateway may have funded any of the candidates, or may still do so.
                for (int index = 0; index < entry.offer.candidates().size(); index++) {
                    receipts.add(new RecoveredReceipt(
                            RecoveredReceipt.Kind.PRESUMED,
                            entry.offer.createReceipt(streamId, entry.requestId, index, entry.timeMillis)));
                }
            } else if (outcome.candidateIndex() != Outcome.VOID) {
                receipts.add(new RecoveredReceipt(
                        RecoveredReceipt.Kind.CONFIRMED,
                        entry.offer.createReceipt(
                                streamId, entry.requestId, outcome.candidateIndex(), outcome.timeMillis())));
            }
        }
        return new RecoveryReport(streamId, incarnation, logPosition, receipts);
    }

    private Entry getEntry(long sequence) {
        return entries.get(Math.toIntExact(sequence - firstSequence));
    }
}
