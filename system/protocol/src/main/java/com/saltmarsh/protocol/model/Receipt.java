package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.function.Predicate;

/**
 * The record of one funded offer. {@code streamId} and {@code sequence} identify it across nodes and restarts.
 *
 * @param hasIdPrefix false if release 0.1.0 sent the bid
 */
public record Receipt(
        long streamId,
        long sequence,
        int campaignIndex,
        long priceMicros,
        long timeMillis,
        String requestId,
        String impressionId,
        boolean hasIdPrefix)
        implements Writable {
    /** Starts an encoding with {@code hasIdPrefix}. Log blocks are copied without a version, and no stream has this id. */
    private static final long ID_PREFIX_TAG = 0;

    public Receipt(
            long streamId,
            long sequence,
            int campaignIndex,
            long priceMicros,
            long timeMillis,
            String requestId,
            String impressionId) {
        this(streamId, sequence, campaignIndex, priceMicros, timeMillis, requestId, impressionId, true);
    }

    /** Returns the id that the caller received. Without the prefix, a spreadsheet can read it as a date. */
    public String formatBidId() {
        return (hasIdPrefix ? "bid-" : "") + streamId + "-" + sequence;
    }

    @Override
    public void write(WireWriter output) {
        if (hasIdPrefix) {
            output.writeLong(ID_PREFIX_TAG);
        }
        writeNumbers(output, streamId, sequence, campaignIndex, priceMicros, timeMillis);
        writeIds(output, requestId, impressionId);
    }

    /** Writes the same bytes as {@link #write}. {@code encodedIds} are those of {@link EncodedOffers#addReceiptIds}. */
    public static void writeEncoded(
            WireWriter output,
            long streamId,
            long sequence,
            int campaignIndex,
            long priceMicros,
            long timeMillis,
            ByteRange encodedIds) {
        output.writeLong(ID_PREFIX_TAG);
        writeNumbers(output, streamId, sequence, campaignIndex, priceMicros, timeMillis);
        output.writeRaw(encodedIds.array(), encodedIds.offset(), encodedIds.length());
    }

    /** Returns the receipt that {@link #writeEncoded} writes. */
    public static Receipt createFromEncoded(
            long streamId, long sequence, int campaignIndex, long priceMicros, long timeMillis, ByteRange encodedIds) {
        var output = new WireWriter();
        writeEncoded(output, streamId, sequence, campaignIndex, priceMicros, timeMillis, encodedIds);
        return read(new WireReader(output.array(), 0, output.size()));
    }

    private static void writeNumbers(
            WireWriter output, long streamId, long sequence, int campaignIndex, long priceMicros, long timeMillis) {
        output.writeLong(streamId);
        output.writeLong(sequence);
        output.writeInt(campaignIndex);
        output.writeLong(priceMicros);
        output.writeLong(timeMillis);
    }

    static void writeIds(WireWriter output, String requestId, String impressionId) {
        output.writeString(requestId);
        output.writeString(impressionId);
    }

    public static Receipt read(WireReader input) {
        return read(input, _ -> true);
    }

    /** Leaves the request and impression ids empty, which is faster, unless {@code needsIds} accepts that result. */
    public static Receipt read(WireReader input, Predicate<Receipt> needsIds) {
        long firstValue = input.readLong();
        boolean hasIdPrefix = firstValue == ID_PREFIX_TAG;
        long streamId = hasIdPrefix ? input.readLong() : firstValue;
        var receipt = new Receipt(
                streamId, input.readLong(), input.readInt(), input.readLong(), input.readLong(), "", "", hasIdPrefix);
        if (needsIds.test(receipt)) {
            return receipt.withIds(input.readString(), input.readString());
        }
        input.skipString();
        input.skipString();
        return receipt;
    }

    public Receipt withTime(long newTimeMillis) {
        return new Receipt(
                streamId, sequence, campaignIndex, priceMicros, newTimeMillis, requestId, impressionId, hasIdPrefix);
    }

    private Receipt withIds(String newRequestId, String newImpressionId) {
        return new Receipt(
                streamId, sequence, campaignIndex, priceMicros, timeMillis, newRequestId, newImpressionId, hasIdPrefix);
    }
}
