package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * What the pools paid to a cell for one report.
 *
 * @param renewalBits one bit for each entry of the report's slice spend, in order; set if the cell may spend that amount again
 * @param adoptedSlices the standing slices of consecutive campaigns from {@code firstAdoptedIndex}
 */
public record StandingCredits(byte[] renewalBits, int firstAdoptedIndex, byte[] adoptedSlices) {
    public static final StandingCredits NONE = new StandingCredits(new byte[0], 0, new byte[0]);

    /** Receives one standing slice. The cell holds none of it unless it {@code isPaid}. */
    public interface SliceVisitor {
        void visit(int campaignIndex, long micros, boolean isPaid);
    }

    /** Appends one slice to the bytes of {@link #adoptedSlices}. */
    public static void writeSlice(WireWriter output, long micros, boolean isPaid) {
        output.writeLong(micros << 1 | (isPaid ? 1 : 0));
    }

    /** Visits the renewed entries of {@code sliceSpend}, which has one element for each range of the report. */
    public void forEachRenewal(List<Amounts> sliceSpend, Amounts.Visitor visitor) {
        BitSet renewals = BitSet.valueOf(renewalBits);
        int entryIndex = 0;
        for (Amounts spend : sliceSpend) {
            for (int index = 0; index < spend.size(); index++) {
                if (renewals.get(entryIndex++)) {
                    visitor.visit(spend.getCampaignIndex(index), spend.getMicros(index));
                }
            }
        }
    }

    public void forEachAdoptedSlice(SliceVisitor visitor) {
        var input = new WireReader(adoptedSlices);
        for (int campaignIndex = firstAdoptedIndex; input.hasRemaining(); campaignIndex++) {
            long value = input.readLong();
            visitor.visit(campaignIndex, value >>> 1, (value & 1) == 1);
        }
    }
}
