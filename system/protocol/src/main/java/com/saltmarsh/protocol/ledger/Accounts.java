package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.InvariantViolation;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;

/** The balances of all campaigns. Every change checks that no term is negative, {@code available} included. */
public final class Accounts implements Writable {
    /** The stored terms of an account, which share one cache line. */
    public enum Field {
        /** The budget that binds. */
        BUDGET,
        /** The budget that the advertiser asked for. It is below BUDGET while a decrease is pending. */
        REQUESTED_BUDGET,
        SPENT,
        /** The part of SPENT whose delivery is unconfirmed. */
        PRESUMED,
        LEASED,
        IN_DOUBT,
        /** The highest maximum price that the campaign ever had. */
        PEAK_PRICE,
        /** The campaign's latest {@link AuditEntry}. */
        VERSION
    }

    private static final int FIELD_COUNT = Field.values().length;

    private final LongColumn values;

    private final LongColumn allowances;

    Accounts() {
        this(new LongColumn(), new LongColumn());
    }

    private Accounts(LongColumn values, LongColumn allowances) {
        this.values = values;
        this.allowances = allowances;
    }

    public long get(int campaignIndex, Field field) {
        return values.get(campaignIndex * FIELD_COUNT + field.ordinal());
    }

    public long getAvailableMicros(int campaignIndex) {
        return get(campaignIndex, Field.BUDGET)
                - get(campaignIndex, Field.SPENT)
                - get(campaignIndex, Field.LEASED)
                - get(campaignIndex, Field.IN_DOUBT);
    }

    public long getPendingDecreaseMicros(int campaignIndex) {
        return get(campaignIndex, Field.BUDGET) - get(campaignIndex, Field.REQUESTED_BUDGET);
    }

    /** Returns the most that a leader may grant to one cell ahead of the commit. */
    public long getAllowanceMicros(int campaignIndex) {
        return allowances.get(campaignIndex);
    }

    public LongColumn copyAllowances() {
        return allowances.copy();
    }

    CommandResult setAllowances(Amounts changes) {
        changes.forEach(allowances::set);
        return new CommandResult.Applied();
    }

    void add(int campaignIndex, Field field, long delta) {
        set(campaignIndex, field, Math.addExact(get(campaignIndex, field), delta));
    }

    void set(int campaignIndex, Field field, long value) {
        values.set(campaignIndex * FIELD_COUNT + field.ordinal(), value);
        if (value < 0 || getAvailableMicros(campaignIndex) < 0) {
            throw new InvariantViolation("campaignIndex=%d: %s=%d and availableMicros=%d must not be negative"
                    .formatted(campaignIndex, field, value, getAvailableMicros(campaignIndex)));
        }
    }

    Accounts copy() {
        return new Accounts(values.copy(), allowances.copy());
    }

    @Override
    public void write(WireWriter output) {
        values.write(output);
        allowances.write(output);
    }

    public static Accounts read(WireReader input) {
        return new Accounts(
                LongColumn.read(input), input.getFormatVersion() >= 2 ? LongColumn.read(input) : new LongColumn());
    }
}
