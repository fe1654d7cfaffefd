package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/**
 * One campaign's spend for one advertiser on one UTC day.
 *
 * @param changeCount how many of the campaign's {@link AdvertiserCutoff}s precede the spend. In the reply to a scan, it counts the cutoffs of the query
 * @param bidCount the number of confirmed bids
 * @param presumedMicros includes adjustments, so it can be negative
 */
public record DailyRow(
        int epochDay, int campaignIndex, int changeCount, long bidCount, long confirmedMicros, long presumedMicros)
        implements Writable {
    public static final long DAY_MILLIS = 86_400_000;

    public static int toEpochDay(long epochMillis) {
        return (int) Math.floorDiv(epochMillis, DAY_MILLIS);
    }

    public DailyRow withKey(int newEpochDay, int newChangeCount) {
        return new DailyRow(newEpochDay, campaignIndex, newChangeCount, bidCount, confirmedMicros, presumedMicros);
    }

    /** Orders by day, campaign index and change count. */
    public int compareKeys(DailyRow other) {
        if (epochDay != other.epochDay) {
            return Integer.compare(epochDay, other.epochDay);
        }
        return campaignIndex != other.campaignIndex
                ? Integer.compare(campaignIndex, other.campaignIndex)
                : Integer.compare(changeCount, other.changeCount);
    }

    /** Returns this row plus the amounts of {@code other}. */
    public DailyRow addSpend(DailyRow other) {
        return new DailyRow(
                epochDay,
                campaignIndex,
                changeCount,
                bidCount + other.bidCount,
                Math.addExact(confirmedMicros, other.confirmedMicros),
                Math.addExact(presumedMicros, other.presumedMicros));
    }

    public boolean isZero() {
        return bidCount == 0 && presumedMicros == 0;
    }

    @Override
    public void write(WireWriter output) {
        output.writeLong(epochDay);
        output.writeInt(campaignIndex);
        output.writeInt(changeCount);
        output.writeLong(bidCount);
        output.writeLong(confirmedMicros);
        output.writeLong(presumedMicros);
    }

    public static DailyRow read(WireReader input) {
        return read(input, /* hasChangeCount= */ input.getFormatVersion() >= 4);
    }

    /** Releases before 0.4.0 stored no {@link #changeCount}. */
    public static DailyRow read(WireReader input, boolean hasChangeCount) {
        return new DailyRow(
                (int) input.readLong(),
                input.readInt(),
                hasChangeCount ? input.readInt() : 0,
                input.readLong(),
                input.readLong(),
                input.readLong());
    }
}
