package com.saltmarsh.openrtb;

import com.saltmarsh.campaign.Macro;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Renders OpenRTB bid responses into a reused buffer: {@link #begin}, {@link #addBid} for each bid, {@link #end}. */
public final class BidResponseWriter {
    private static final byte[] RESPONSE_START = encodeText("{\"id\":");
    private static final byte[] SEATS_START = encodeText(",\"cur\":\"USD\",\"seatbid\":[{");
    private static final byte[] SEAT = encodeText("\"seat\":");
    private static final byte[] BIDS_START = encodeText("\"bid\":[");
    private static final byte[] SEAT_SEPARATOR = encodeText("]},{");
    private static final byte[] BID_START = encodeText("{\"id\":");
    private static final byte[] IMPRESSION_ID = encodeText(",\"impid\":");
    private static final byte[] PRICE = encodeText(",\"price\":");
    private static final byte[] DEAL_ID = encodeText(",\"dealid\":");
    private static final byte[] RESPONSE_END = encodeText("]}]}");
    private static final int MICROS_PER_CPM_DOLLAR = 1000;

    private byte[] buffer = new byte[2048];
    private int size;

    /** Null before the first bid. */
    private @Nullable String currentSeat;

    /** Discards the previous response, and starts one for {@code requestId}. */
    public void begin(String requestId) {
        size = 0;
        currentSeat = null;
        writeBytes(RESPONSE_START);
        writeString(requestId);
        writeBytes(SEATS_START);
    }

    /** Adds one bid. {@code dealId} is empty for the open auction. Consecutive bids of a seat share a {@code seatbid}. */
    public void addBid(String bidId, String impressionId, long priceMicros, String dealId, CreativeTemplate creative) {
        addBid(bidId, impressionId, priceMicros, dealId, creative, /* nativeRequest= */ null);
    }

    /** Adds a bid whose creative may be native, and then answers {@code nativeRequest}. */
    public void addBid(
            String bidId,
            String impressionId,
            long priceMicros,
            String dealId,
            CreativeTemplate creative,
            @Nullable NativeRequest nativeRequest) {
        if (priceMicros < 0) {
            throw new IllegalArgumentException("priceMicros=%d must not be negative".formatted(priceMicros));
        }
        if (creative.getSeat().equals(currentSeat)) {
            writeByte(',');
        } else {
            startSeat(creative.getSeat());
        }
        writeBytes(BID_START);
        writeString(bidId);
        writeBytes(IMPRESSION_ID);
        writeString(impressionId);
        writeBytes(PRICE);
        writeCpm(priceMicros);
        if (!dealId.isEmpty()) {
            writeBytes(DEAL_ID);
            writeString(dealId);
        }
        writeBytes(creative.members);
        if (creative.macroMembers != null) {
            writeMacroText(creative.macroMembers, bidId);
        }
        if (creative.nativeTemplate != null) {
            creative.nativeTemplate.writeMarkup(Objects.requireNonNull(nativeRequest, "nativeRequest"), bidId, this);
        }
        writeByte('}');
    }

    public void end() {
        if (currentSeat == null) {
            startSeat("");
        }
        writeBytes(RESPONSE_END);
    }

    /** Returns the backing array, whose first {@link #size} bytes are valid until the next {@link #begin}. */
    public byte[] array() {
        return buffer;
    }

    public int size() {
        return size;
    }

    private void startSeat(String seat) {
        if (currentSeat != null) {
            writeBytes(SEAT_SEPARATOR);
        }
        currentSeat = seat;
        if (!seat.isEmpty()) {
            writeBytes(SEAT);
            writeString(seat);
            writeByte(',');
        }
        writeBytes(BIDS_START);
    }

    void writeAscii(String text) {
        ensureCapacity(text.length());
        for (int index = 0; index < text.length(); index++) {
            buffer[size++] = (byte) text.charAt(index);
        }
    }

    void writeMacroText(MacroText text, String bidId) {
        for (int index = 0; index < text.macros().length; index++) {
            writeBytes(text.literals()[index]);
            if (text.macros()[index] == Macro.BID_ID) {
                writeAscii(bidId);
            } else {
                writeDigits(computeCachebuster(bidId));
            }
        }
        writeBytes(text.literals()[text.macros().length]);
    }

    /** Returns 53 bits, which a script's number holds exactly. Bid ids are unique, so their hash needs no random source. */
    private static long computeCachebuster(String bidId) {
        long hash = 0;
        for (int index = 0; index < bidId.length(); index++) {
            hash = HashCommon.mix(hash ^ bidId.charAt(index));
        }
        return hash >>> 11;
    }

    private void writeCpm(long priceMicros) {
        writeDigits(priceMicros / MICROS_PER_CPM_DOLLAR);
        int fraction = (int) (priceMicros % MICROS_PER_CPM_DOLLAR);
        if (fraction != 0) {
            writeByte('.');
        }
        for (; fraction != 0; fraction = fraction % 100 * 10) {
            writeByte('0' + fraction / 100);
        }
    }

    void writeDigits(long value) {
        if (value >= 10) {
            writeDigits(value / 10);
        }
        writeByte('0' + (int) (value % 10));
    }

    /** Copies plain ASCII without allocation, and leaves every other string to the JSON library's encoder. */
    private void writeString(String value) {
        ensureCapacity(value.length() + 2);
        int position = size;
        buffer[position++] = '"';
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                writeBytes(encodeText(CreativeTemplate.quoteString(value)));
                return;
            }
            buffer[position++] = (byte) character;
        }
        buffer[position++] = '"';
        size = position;
    }

    private void writeByte(int value) {
        ensureCapacity(1);
        buffer[size++] = (byte) value;
    }

    private void writeBytes(byte[] bytes) {
        ensureCapacity(bytes.length);
        System.arraycopy(bytes, 0, buffer, size, bytes.length);
        size += bytes.length;
    }

    private void ensureCapacity(int byteCount) {
        if (buffer.length - size < byteCount) {
            buffer = Arrays.copyOf(buffer, Math.max(size + byteCount, buffer.length * 2));
        }
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
