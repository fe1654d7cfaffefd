package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.StreamMessage.StreamUpdate;
import com.saltmarsh.protocol.message.WitnessMessage.CopyRequest;
import com.saltmarsh.protocol.message.WitnessMessage.OfferCopy;
import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Outcome;
import com.saltmarsh.protocol.model.RecordQueue;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RetainedOffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A bidder's copy of the recent offers of a stream and its successors, from which each can be closed without its gateway. It holds no
 * object per offer, so that a young collection has nothing to copy.
 */
final class RetainedOffers {
    private static final int UNDECIDED = Integer.MIN_VALUE;

    /** Bounds the step in which a bidder serves a new witness. */
    private static final int MAX_COPY_BYTES = 64 << 10;

    /** What a witness has been sent. */
    static final class Cursor {
        final long streamId;
        final int witnessIndex;
        long nextSequence;
        long decidedSequence;
        long releasedSequence;

        Cursor(CopyRequest request) {
            streamId = request.streamId();
            witnessIndex = request.witnessIndex();
            nextSequence = request.nextSequence();
            decidedSequence = request.decidedSequence();
        }
    }

    /** The sequences of the offers and of the outcomes in one {@link OfferCopy}. */
    private record CopyRange(long fromSequence, long toSequence, long fromDecidedSequence, long toDecidedSequence) {}

    private final RecordQueue offers = new RecordQueue();

    /** {@link Outcome#candidateIndex}, or {@link #UNDECIDED}. */
    private final IntArrayList outcomes = new IntArrayList();

    /** The time of the auction, until the outcome gives that of the receipt. */
    private final LongArrayList timesMillis = new LongArrayList();

    private long firstSequence;
    private long decidedSequence;
    private long logPosition;
    private long auctionMillis;

    /** The first sequence of each stream that has started, until it has a successor and all of its offers are released. */
    private final NavigableMap<Long, Long> startSequences = new TreeMap<>();

    private final Map<Long, RecoveryReport> recoveryReports = new HashMap<>();

    // The content of the latest copy, which witnesses that are equally far share.
    private @Nullable CopyRange encodedRange;
    private ByteRange encodedOffers = ByteRange.EMPTY;
    private ByteRange encodedOutcomes = ByteRange.EMPTY;

    RetainedOffers(long streamId) {
        startStream(streamId);
    }

    /** Later offers belong to {@code streamId}, which must be above all earlier ids. */
    void startStream(long streamId) {
        startSequences.put(streamId, getNextSequence());
    }

    /** Returns the stream of the next offer. */
    long getStreamId() {
        return startSequences.lastKey();
    }

    Set<Long> getStreamIds() {
        return startSequences.keySet();
    }

    int size() {
        return outcomes.size();
    }

    long getNextSequence() {
        return firstSequence + size();
    }

    /** Returns the first sequence whose outcome is unknown. */
    long getDecidedSequence() {
        return decidedSequence;
    }

    /** Returns whether every offer has its outcome. */
    boolean isDecided() {
        return decidedSequence == getNextSequence();
    }

    void addOffer(String requestId, Offer offer, long timeMillis) {
        offers.addRecord(new RetainedOffer(offer, requestId));
        addUndecidedOutcome(timeMillis);
    }

    /** Adds the next offer from the bytes of {@link com.saltmarsh.protocol.model.EncodedOffers#addOffer}. */
    void addEncodedOffer(ByteRange encodedOffer, long timeMillis) {
        offers.addEncodedOffer(getNextSequence(), encodedOffer);
        addUndecidedOutcome(timeMillis);
    }

    private void addUndecidedOutcome(long timeMillis) {
        outcomes.add(UNDECIDED);
        timesMillis.add(timeMillis);
        auctionMillis = timeMillis;
    }

    boolean hasOffersAfter(Cursor cursor) {
        return cursor.nextSequence < getEndSequence(cursor.streamId);
    }

    boolean hasChangesAfter(Cursor cursor) {
        return cursor.decidedSequence < Math.min(decidedSequence, getEndSequence(cursor.streamId))
                || cursor.releasedSequence < getBeginSequence(cursor.streamId);
    }

    /** Returns the offers and outcomes that follow {@code cursor}, and advances it. */
    OfferCopy createCopy(Cursor cursor) {
        if (!startSequences.containsKey(cursor.streamId)) {
            return OfferCopy.createRelease(0, 0);
        }
        cursor.releasedSequence = getBeginSequence(cursor.streamId);
        long fromSequence = Math.max(cursor.nextSequence, cursor.releasedSequence);
        long fromDecidedSequence = Math.max(cursor.decidedSequence, cursor.releasedSequence);
        cursor.nextSequence = fromSequence
                + offers.countRecords(toIndex(fromSequence), toIndex(getEndSequence(cursor.streamId)), MAX_COPY_BYTES);
        cursor.decidedSequence = Math.max(fromDecidedSequence, Math.min(decidedSequence, cursor.nextSequence));
        var range = new CopyRange(fromSequence, cursor.nextSequence, fromDecidedSequence, cursor.decidedSequence);
        if (!range.equals(encodedRange)) {
            encodedRange = range;
            encodedOffers = offers.getRecords(toIndex(fromSequence), toIndex(cursor.nextSequence))
                    .createCopy();
            encodedOutcomes = Outcome.encodeOutcomes(
                    toIndex(fromDecidedSequence),
                    toIndex(cursor.decidedSequence),
                    index -> new Outcome(firstSequence + index, outcomes.getInt(index), timesMillis.getLong(index)));
        }
        return new OfferCopy(
                encodedOffers,
                cursor.nextSequence,
                encodedOutcomes,
                cursor.decidedSequence,
                cursor.releasedSequence,
                logPosition,
                auctionMillis);
    }

    /** Returns a message that only empties the witness's copy, or null if that is empty or not all released. A witness that dials again can reach a later connection or incarnation, whose releases say nothing about its stream. */
    @Nullable
    OfferCopy createRelease(Cursor cursor) {
        if (cursor.releasedSequence >= cursor.nextSequence || cursor.nextSequence > getBeginSequence(cursor.streamId)) {
            return null;
        }
        cursor.releasedSequence = cursor.nextSequence;
        return OfferCopy.createRelease(cursor.nextSequence, logPosition);
    }

    void applyUpdate(StreamUpdate update) {
        applyOutcomes(update.outcomes(), update.releasedSequence(), update.logPosition());
    }

    void applyOutcomes(List<Outcome> newOutcomes, long releasedSequence, long newLogPosition) {
        recordOutcomes(newOutcomes);
        releaseOffers(releasedSequence);
        logPosition = newLogPosition;
    }

    private void recordOutcomes(List<Outcome> newOutcomes) {
        for (Outcome outcome : newOutcomes) {
            outcomes.set(toIndex(outcome.sequence()), outcome.candidateIndex());
            timesMillis.set(toIndex(outcome.sequence()), outcome.timeMillis());
        }
        while (decidedSequence < getNextSequence() && outcomes.getInt(toIndex(decidedSequence)) != UNDECIDED) {
            decidedSequence++;
        }
    }

    /** Returns the whole report. The stream must have ended. */
    RecoveryReport getRecoveryReport(long streamId, long incarnation) {
        return recoveryReports.computeIfAbsent(streamId, _ -> createRecoveryReport(streamId, incarnation));
    }

    private RecoveryReport createRecoveryReport(long streamId, long incarnation) {
        List<RecoveredReceipt> receipts = new ArrayList<>();
        List<RetainedOffer> entries = offers.getRecords(0, size()).decodeValues(RetainedOffer::read);
        for (int offerIndex = toIndex(getBeginSequence(streamId));
                offerIndex < toIndex(getEndSequence(streamId));
                offerIndex++) {
            Offer offer = entries.get(offerIndex).offer();
            String requestId = entries.get(offerIndex).requestId();
            int outcome = outcomes.getInt(offerIndex);
            long timeMillis = timesMillis.getLong(offerIndex);
            if (outcome == UNDECIDED) {
                // The gateway may have funded any of the candidates, or may still do so.
                for (int index = 0; index < offer.candidates().size(); index++) {
                    receipts.add(new RecoveredReceipt(
                            RecoveredReceipt.Kind.PRESUMED,
                            offer.createReceipt(streamId, requestId, index, timeMillis)));
                }
            } else if (outcome != Outcome.VOID) {
                receipts.add(new RecoveredReceipt(
                        RecoveredReceipt.Kind.CONFIRMED,
                        offer.createReceipt(streamId, requestId, outcome, timeMillis)));
            }
        }
        return new RecoveryReport(streamId, incarnation, logPosition, receipts);
    }

    /** A witness's report starts from a {@code releasedSequence} that is past all offers. */
    private void releaseOffers(long releasedSequence) {
        if (releasedSequence <= firstSequence) {
            return;
        }
        int offerCount = toIndex(Math.min(releasedSequence, getNextSequence()));
        offers.removeOldestRecords(offerCount);
        outcomes.removeElements(0, offerCount);
        timesMillis.removeElements(0, offerCount);
        firstSequence = releasedSequence;
        decidedSequence = Math.max(decidedSequence, releasedSequence);
        while (startSequences.size() > 1 && getEndSequence(startSequences.firstKey()) <= firstSequence) {
            startSequences.pollFirstEntry();
        }
    }

    /** Returns the first retained sequence of a stream; 0 if it has not started or is forgotten. */
    private long getBeginSequence(long streamId) {
        Long startSequence = startSequences.get(streamId);
        return startSequence == null ? 0 : Math.max(startSequence, firstSequence);
    }

    /** Returns the sequence after the last offer of a stream; 0 if it has not started or is forgotten. */
    private long getEndSequence(long streamId) {
        if (!startSequences.containsKey(streamId)) {
            return 0;
        }
        Map.Entry<Long, Long> successor = startSequences.higherEntry(streamId);
        return successor == null ? getNextSequence() : successor.getValue();
    }

    private int toIndex(long sequence) {
        return Math.toIntExact(sequence - firstSequence);
    }
}
