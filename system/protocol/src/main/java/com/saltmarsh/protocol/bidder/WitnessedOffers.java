package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.InvariantViolation;
import com.saltmarsh.protocol.model.Outcome;
import com.saltmarsh.protocol.model.RecordQueue;
import com.saltmarsh.protocol.model.RetainedOffer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A witness's copy of one stream. It keeps the received batches undecoded and releases them whole, so it does no work per
 * offer until it must report.
 */
final class WitnessedOffers {
    private final long streamId;
    private final RecordQueue batches = new RecordQueue();

    /** For each batch, {@link #nextSequence} after it, and the ledger time of its arrival. */
    private final LongArrayList endSequences = new LongArrayList();

    private final LongArrayList timesMillis = new LongArrayList();
    private long releasedSequence;
    private long decidedSequence;
    private long nextSequence;
    private long logPosition;
    private boolean isFenced;
    private @Nullable RecoveryReport report;

    WitnessedOffers(long streamId) {
        this.streamId = streamId;
    }

    int size() {
        return Math.toIntExact(nextSequence - releasedSequence);
    }

    long getNextSequence() {
        return nextSequence;
    }

    /** Returns the first sequence whose outcome is unknown. */
    long getDecidedSequence() {
        return decidedSequence;
    }

    /** From now on the copy takes only outcomes, which keep its last offers from being presumed if the gateway is running. */
    void fence() {
        isFenced = true;
    }

    boolean awaitsOutcomes() {
        return isFenced && decidedSequence < nextSequence;
    }

    void addBatch(OfferCopy batch, long timeMillis) {
        // A witness can lag so far that the release is past all of its offers.
        releasedSequence = Math.max(releasedSequence, batch.releasedSequence());
        nextSequence = Math.max(nextSequence, isFenced ? releasedSequence : batch.nextSequence());
        decidedSequence = Math.clamp(batch.decidedSequence(), decidedSequence, nextSequence);
        logPosition = Math.max(logPosition, batch.logPosition());
        batches.addRecord(batch);
        endSequences.add(nextSequence);
        timesMillis.add(Math.max(timeMillis, batch.auctionMillis()));
        removeReleasedBatches();
    }

    private void removeReleasedBatches() {
        int batchCount = 0;
        while (batchCount < batches.size() && endSequences.getLong(batchCount) <= releasedSequence) {
            batchCount++;
        }
        if (batchCount > 0) {
            batches.removeOldestRecords(batchCount);
            endSequences.removeElements(0, batchCount);
            timesMillis.removeElements(0, batchCount);
        }
    }

    /** Returns the whole report. No batch may follow. */
    RecoveryReport getRecoveryReport(long incarnation) {
        if (report == null) {
            report = decodeOffers().getRecoveryReport(streamId, incarnation);
        }
        return report;
    }

    private RetainedOffers decodeOffers() {
        var offers = new RetainedOffers(streamId);
        offers.applyOutcomes(List.of(), releasedSequence, logPosition);
        List<OfferCopy> copies = batches.getRecords(0, batches.size()).decodeValues(OfferCopy::read);
        for (int index = 0; index < copies.size(); index++) {
            for (RetainedOffer retained : copies.get(index).offers().decodeValues(RetainedOffer::read)) {
                if (retained.offer().sequence() == offers.getNextSequence() && isHeld(offers.getNextSequence())) {
                    offers.addOffer(retained.requestId(), retained.offer(), timesMillis.getLong(index));
                }
            }
            offers.applyOutcomes(decodeOutcomes(copies.get(index).outcomes()), releasedSequence, logPosition);
        }
        if (offers.getNextSequence() != nextSequence || offers.getDecidedSequence() != decidedSequence) {
            throw new InvariantViolation(
                    "streamId=%d: the batches end at nextSequence=%d and decidedSequence=%d, expected %d and %d"
                            .formatted(
                                    streamId,
                                    offers.getNextSequence(),
                                    offers.getDecidedSequence(),
                                    nextSequence,
                                    decidedSequence));
        }
        return offers;
    }

    private List<Outcome> decodeOutcomes(ByteRange outcomes) {
        return outcomes.decodeValues(Outcome::read).stream()
                .filter(outcome -> isHeld(outcome.sequence()))
                .toList();
    }

    private boolean isHeld(long sequence) {
        return sequence >= releasedSequence && sequence < nextSequence;
    }
}
