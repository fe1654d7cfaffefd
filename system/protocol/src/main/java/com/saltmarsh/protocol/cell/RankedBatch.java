package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.model.ByteRange;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.EncodedOffers;
import com.saltmarsh.protocol.model.Ranking;
import java.util.Arrays;
import java.util.Objects;

/**
 * Requests of one worker that each have one winner, which the cell is expected to fund. What the cell's thread needs of them
 * is in two arrays, so it reads none of their objects. It must not change once the cell has it. See {@link BatchPipeline}.
 */
public final class RankedBatch {
    /** The worker's end of its batches. No method may call back into the cell. */
    public interface Sender {
        /** On the cell's thread: makes the worker pass each {@link FundedBatch#createDelivery} to its caller. */
        void deliverBatch(FundedBatch batch);

        /** On the thread that finished the last delivery: makes the cell's thread call {@link FundedBatch#finish}. */
        void returnBatch(FundedBatch batch);
    }

    // The offsets of one request's values in fields.
    private static final int ARRIVAL_NANOS = 0;
    private static final int CAMPAIGN_INDEX = 1;
    private static final int REVISION = 2;
    private static final int PRICE_MICROS = 3;
    private static final int OFFER_END = 4;
    private static final int RECEIPT_IDS_END = 5;
    private static final int FIELD_COUNT = 6;

    final Sender sender;

    private final EncodedOffers encodedOffers;
    private long[] fields;
    private Caller[] callers;
    private byte[][] bodies;
    private int size;

    /** {@code expectedSize} must be positive. The batch grows beyond it. */
    public RankedBatch(Sender sender, int expectedSize) {
        this.sender = sender;
        callers = new Caller[expectedSize];
        bodies = new byte[expectedSize][];
        fields = new long[expectedSize * FIELD_COUNT];
        encodedOffers = new EncodedOffers(expectedSize);
    }

    /** Returns whether a request with this ranking can join a batch of a cell with {@code deadlineNanos}. */
    public static boolean canAdd(Ranking ranking, long deadlineNanos) {
        return ranking.impressions().size() == 1
                && (ranking.tmaxMillis() == 0 || ranking.tmaxMillis() * 1_000_000L >= deadlineNanos);
    }

    /** Returns whether it also should. The cell needs the runners-up of a campaign with little money to foresee a cascade. */
    public static boolean shouldAdd(Ranking ranking, long deadlineNanos) {
        return canAdd(ranking, deadlineNanos)
                && !ranking.impressions().getFirst().listsRunnersUp();
    }

    /** The ranking of {@code caller} must pass {@link #canAdd}. */
    public void addRequest(byte[] body, long arrivalNanos, Caller caller) {
        if (size == callers.length) {
            callers = Arrays.copyOf(callers, 2 * size);
            bodies = Arrays.copyOf(bodies, 2 * size);
            fields = Arrays.copyOf(fields, 2 * size * FIELD_COUNT);
        }
        int index = size++;
        callers[index] = caller;
        bodies[index] = body;
        String requestId = getRanking(index).requestId();
        String impressionId = getImpressionId(index);
        Candidate winner = getWinner(index);
        int start = index * FIELD_COUNT;
        fields[start + ARRIVAL_NANOS] = arrivalNanos;
        fields[start + CAMPAIGN_INDEX] = winner.campaignIndex();
        fields[start + REVISION] = winner.revision();
        fields[start + PRICE_MICROS] = winner.priceMicros();
        fields[start + OFFER_END] = encodedOffers.addOffer(requestId, impressionId, winner);
        fields[start + RECEIPT_IDS_END] = encodedOffers.addReceiptIds(requestId, impressionId);
    }

    public int size() {
        return size;
    }

    long getArrivalNanos(int index) {
        return getField(index, ARRIVAL_NANOS);
    }

    int getCampaignIndex(int index) {
        return (int) getField(index, CAMPAIGN_INDEX);
    }

    long getRevision(int index) {
        return getField(index, REVISION);
    }

    long getPriceMicros(int index) {
        return getField(index, PRICE_MICROS);
    }

    ByteRange getEncodedOffer(int index) {
        return encodedOffers.getRange(
                index == 0 ? 0 : (int) getField(index - 1, RECEIPT_IDS_END), (int) getField(index, OFFER_END));
    }

    ByteRange getEncodedReceiptIds(int index) {
        return encodedOffers.getRange((int) getField(index, OFFER_END), (int) getField(index, RECEIPT_IDS_END));
    }

    private long getField(int index, int offset) {
        return fields[index * FIELD_COUNT + offset];
    }

    // The remaining methods read the worker's objects.

    Caller getCaller(int index) {
        return callers[index];
    }

    byte[] getBody(int index) {
        return bodies[index];
    }

    Ranking getRanking(int index) {
        return Objects.requireNonNull(callers[index].getRanking());
    }

    String getImpressionId(int index) {
        return getRanking(index).impressions().getFirst().id();
    }

    Candidate getWinner(int index) {
        return getRanking(index).impressions().getFirst().candidates().getFirst();
    }
}
