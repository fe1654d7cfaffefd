package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one cell lease holds of each campaign, and of all together. */
public final class Holdings implements Writable {
    private static final long LOW_MASK = 0xFFFF_FFFFL;

    private final @Nullable LongColumn column;

    /** The sums of the high and the low halves of all values, because their total can exceed a long. */
    private long highSum;

    private long lowSum;

    public Holdings(LongColumn column) {
        this(column, 0, 0);
        column.forEachNonZero((_, micros) -> addToSums(micros, 1));
    }

    private Holdings(@Nullable LongColumn column, long highSum, long lowSum) {
        this.column = column;
        this.highSum = highSum;
        this.lowSum = lowSum;
    }

    long getMicros(int campaignIndex) {
        return getColumn().get(campaignIndex);
    }

    /** Returns the new value. */
    long addMicros(int campaignIndex, long deltaMicros) {
        long micros = getColumn().add(campaignIndex, deltaMicros);
        addToSums(micros - deltaMicros, -1);
        addToSums(micros, 1);
        return micros;
    }

    /** Saturates at {@link Long#MAX_VALUE}. */
    long getTotalMicros() {
        long high = highSum + (lowSum >> Integer.SIZE);
        return high > Integer.MAX_VALUE ? Long.MAX_VALUE : high << Integer.SIZE | (lowSum & LOW_MASK);
    }

    void forEachNonZero(Amounts.Visitor visitor) {
        getColumn().forEachNonZero(visitor);
    }

    LongColumn copyColumn() {
        return getColumn().copy();
    }

    Holdings copy() {
        return new Holdings(column == null ? null : column.copy(), highSum, lowSum);
    }

    /** Returns a copy that has only the total, so that later changes of this object copy no page. */
    Holdings copyTotal() {
        return new Holdings(null, highSum, lowSum);
    }

    @Override
    public void write(WireWriter output) {
        getColumn().write(output);
    }

    public static Holdings read(WireReader input) {
        return new Holdings(LongColumn.read(input));
    }

    private LongColumn getColumn() {
        return Objects.requireNonNull(column, "a query snapshot has only the total of an open lease's holdings");
    }

    private void addToSums(long micros, int sign) {
        highSum += sign * (micros >> Integer.SIZE);
        lowSum += sign * (micros & LOW_MASK);
    }
}
