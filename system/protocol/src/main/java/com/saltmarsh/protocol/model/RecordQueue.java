package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A queue of encoded records in one array. It holds no object per record, so a young collection has nothing to copy. */
public final class RecordQueue {
    private final WireWriter bytes = new WireWriter();

    /** The end of each record, counted from the first byte that was ever added. */
    private final LongArrayList endPositions = new LongArrayList();

    /** The positions of the array's first byte, and of the first record. */
    private long arrayPosition;

    private long headPosition;

    public int size() {
        return endPositions.size();
    }

    public void addRecord(Writable value) {
        value.write(bytes);
        endPositions.add(arrayPosition + bytes.size());
    }

    /** Adds a {@link RetainedOffer} from the bytes of {@link EncodedOffers#addOffer}. */
    public void addEncodedOffer(long sequence, ByteRange encodedOffer) {
        RetainedOffer.writeEncoded(bytes, sequence, encodedOffer);
        endPositions.add(arrayPosition + bytes.size());
    }

    /** Returns how many records of a range fit {@code maxBytes}; at least one if there is one. */
    public int countRecords(int fromIndex, int toIndex, int maxBytes) {
        long limitPosition = getStartPosition(fromIndex) + maxBytes;
        if (getStartPosition(toIndex) <= limitPosition) {
            return toIndex - fromIndex;
        }
        int index = fromIndex;
        while (getStartPosition(index) < limitPosition) {
            index++;
        }
        return index - fromIndex;
    }

    /** The result is valid until this queue changes. */
    public ByteRange getRecords(int fromIndex, int toIndex) {
        long startPosition = getStartPosition(fromIndex);
        return new ByteRange(
                bytes.array(),
                Math.toIntExact(startPosition - arrayPosition),
                Math.toIntExact(getStartPosition(toIndex) - startPosition));
    }

    public void removeOldestRecords(int recordCount) {
        headPosition = getStartPosition(recordCount);
        endPositions.removeElements(0, recordCount);
        int removedBytes = Math.toIntExact(headPosition - arrayPosition);
        int keptBytes = bytes.size() - removedBytes;
        // The moved bytes then never outnumber the added ones.
        if (removedBytes >= keptBytes) {
            bytes.clear();
            bytes.writeRaw(bytes.array(), removedBytes, keptBytes);
            arrayPosition = headPosition;
        }
    }

    private long getStartPosition(int index) {
        return index == 0 ? headPosition : endPositions.getLong(index - 1);
    }
}
