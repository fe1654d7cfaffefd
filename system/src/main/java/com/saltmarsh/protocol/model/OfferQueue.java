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
