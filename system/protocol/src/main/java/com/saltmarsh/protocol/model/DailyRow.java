package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/**
 * One campaign's spend on one UTC day.
 *
 * @param bidCount the number of confirmed bids
 * @param presumedMicros includes adjustments, so it can be negative
 */
public record DailyRow(int epochDay, int campaignIndex, long bidCount, long confirmedMicros, long presumedMicros)
        implements Writable {
    public static final long DAY_MILLIS = 86_400_000;

    public static int toEpochDay(long epochMillis) {
        return (int) Math.floorDiv(epochMillis, DAY_MILLIS);
    }

    @Override
    public void write(WireWriter output) {
        output.writeLong(epochDay);
        output.writeInt(campaignIndex);
        output.writeLong(bidCount);
        output.writeLong(confirmedMicros);
        output.writeLong(presumedMicros);
    }

    public static DailyRow read(WireReader input) {
        return new DailyRow(
                (int) input.readLong(), input.readInt(), input.readLong(), input.readLong(), input.readLong());
    }
}
