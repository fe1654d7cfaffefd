package com.saltmarsh.campaign;

/**
 * How fast a campaign may spend its budget.
 *
 * @param dailyBudgetMicros the limit on the bids of one local day, or {@link #NO_DAILY_BUDGET}
 * @param timeZone a result of {@link TimeZones#normalizeName}. It stays text, so that decoding does not depend on the zone database
 */
public record Pacing(Mode mode, long dailyBudgetMicros, String timeZone) {
    public static final long NO_DAILY_BUDGET = 0;

    public static final Pacing DEFAULT = new Pacing(Mode.ASAP, NO_DAILY_BUDGET, TimeZones.UTC);

    /** The order is part of the stored format. */
    public enum Mode {
        ASAP,
        EVEN
    }

    public boolean isEven() {
        return mode == Mode.EVEN;
    }

    public boolean hasDailyBudget() {
        return dailyBudgetMicros != NO_DAILY_BUDGET;
    }

    /** Returns whether a part of the unspent budget can be unreleased. */
    public boolean isLimited() {
        return isEven() || hasDailyBudget();
    }
}
