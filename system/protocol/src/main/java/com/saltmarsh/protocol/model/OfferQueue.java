package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** A queue of offers in their encoded form. */
public final class OfferQueue {
    /** An offer and the id of its request. */
    public record Entry(Offer offer, String requestId) {}

    private final WireWriter bytes = new WireWriter();
    private final IntArrayList lengths = new IntArrayList();

    public void addOffer(Offer offer, String requestId) {
        int offset = bytes.size();
        offer.write(bytes);
        bytes.writeString(requestId);
        lengths.add(bytes.size() - offset);
    }

    /** Returns how many offers of a range fit {@code maxBytes}; at least one if there is one. */
    public int countOffers(int fromIndex, int toIndex, int maxBytes) {
        int index = fromIndex;
        for (long byteCount = 0; index < toIndex && byteCount < maxBytes; index++) {
            byteCount += lengths.getInt(index);
        }
        return index - fromIndex;
    }

    /** Encodes offers for {@link #addEncodedOffers}, without decoding them. */
    public byte[] encodeOffers(int fromIndex, int offerCount) {
        int offset = bytes.size();
        for (int index = fromIndex; index < lengths.size(); index++) {
            offset -= lengths.getInt(index);
        }
        var output = new WireWriter();
        for (int index = fromIndex; index < fromIndex + offerCount; index++) {
            output.writeInt(lengths.getInt(index));
            output.writeRaw(bytes.array(), offset, lengths.getInt(index));
            offset += lengths.getInt(index);
        }
        return output.toByteArray();
    }

    /** Returns the number of added offers. */
    public int addEncodedOffers(byte[] encodedOffers) {
        int oldCount = lengths.size();
        for (var input = new WireReader(encodedOffers); input.hasRemaining(); ) {
            int length = input.skipString();
            bytes.writeRaw(encodedOffers, input.position() - length, length);
            lengths.add(length);
        }
        return lengths.size() - oldCount;
    }

    public void removeOldestOffers(int offerCount) {
        int removedBytes = lengths.subList(0, offerCount).intStream().sum();
        int keptBytes = bytes.size() - removedBytes;
        bytes.clear();
        bytes.writeRaw(bytes.array(), removedBytes, keptBytes);
        lengths.removeElements(0, offerCount);
    }

    public List<Entry> decodeEntries() {
        List<Entry> entries = new ArrayList<>(lengths.size());
        var input = new WireReader(bytes.array(), 0, bytes.size());
        while (input.hasRemaining()) {
            entries.add(new Entry(Offer.read(input), input.readString()));
        }
        return entries;
    }
}
