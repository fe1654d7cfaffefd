package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.PagedList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.function.ToLongBiFunction;

/**
 * The campaigns' schedules, and the days of their zones. A schedule gives a campaign a <em>ceiling</em> on the sum of its spent,
 * leased, in-doubt and pooled money. The ceiling is computed when it is read, so neither time nor a new day costs any work for a
 * campaign. It falls only when the leader has reserved the difference, as for a lower budget, so every promise stays funded.
 * See journal/schedules.md and models/daily-budget.pml.
 */
public final class Schedules {
    /** The stored state. {@code timeMillis} is the committed ledger time. */
    public record Snapshot(
            List<Schedule> schedules,
            List<ZoneDay> zoneDays,
            SpendBaselines baselines,
            long timeMillis,
            long leaseTtlMillis,
            boolean isCorrected) {
        static final Snapshot EMPTY = new Snapshot(
                List.of(),
                List.of(),
                SpendBaselines.EMPTY,
                0,
                Timeouts.DEFAULT.leaseTtl().toMillis(),
                false);
    }

    /**
     * Money that recovery charges can pay for a later bid: the gateway dates an offer in flight, and a cell that is cut off bids
     * until its lease expires. Such a bid follows the charge by less than this many lease TTLs, whatever the clocks' slews.
     */
    private static final int RECOVERY_HORIZON_TTL_COUNT = 2;

    /** A campaign's current schedule, and the most that it permits to be spent. */
    private record Evaluation(int campaignIndex, Schedule schedule, long limitMicros) {
        static final Evaluation NONE = new Evaluation(-1, Schedule.NONE, 0);
    }

    /** A correction discards the dates that are further ahead. Otherwise a clock that was wrong by a year would stop daily budgets for a year. */
    private static final long MAX_LEAD_MILLIS = DailyRow.DAY_MILLIS;

    private final Accounts accounts;

    /** Ends at the last campaign that has a schedule. */
    private final PagedList<Schedule> schedules;

    private final List<ZoneDay> zoneDays;
    private final Map<String, Integer> zoneIndexes = new HashMap<>();
    private SpendBaselines baselines;
    private long timeMillis;

    /** The leader's setting at the latest start of a day. */
    private long leaseTtlMillis;

    /** An operator has lowered ledger time, so a receipt can be dated arbitrarily far ahead. */
    private boolean isCorrected;

    /** No receipt of the charges in progress is later. */
    private long chargeMillis;

    /** A leader's review reads one campaign's ceiling dozens of times. Each change of a schedule, its inputs or the time resets this. */
    private Evaluation lastEvaluation = Evaluation.NONE;

    Schedules(Accounts accounts, Snapshot snapshot) {
        this.accounts = accounts;
        schedules = PagedList.copyOf(snapshot.schedules());
        zoneDays = new ArrayList<>(snapshot.zoneDays());
        zoneDays.forEach(day -> zoneIndexes.put(day.zoneName(), zoneIndexes.size()));
        baselines = snapshot.baselines();
        timeMillis = snapshot.timeMillis();
        leaseTtlMillis = snapshot.leaseTtlMillis();
        isCorrected = snapshot.isCorrected();
    }

    Snapshot captureSnapshot() {
        return new Snapshot(
                PagedList.copyOf(schedules), List.copyOf(zoneDays), baselines, timeMillis, leaseTtlMillis, isCorrected);
    }

    /** Returns the latest day of every zone that a schedule has ever had. */
    public List<ZoneDay> getZoneDays() {
        return Collections.unmodifiableList(zoneDays);
    }

    boolean hasSchedule(int campaignIndex) {
        return !getStoredSchedule(campaignIndex).isNone();
    }

    Schedule getStoredSchedule(int campaignIndex) {
        return campaignIndex < schedules.size() ? schedules.get(campaignIndex) : Schedule.NONE;
    }

    /** Returns the schedule for the latest day of its zone. */
    Schedule getSchedule(int campaignIndex) {
        return hasSchedule(campaignIndex) ? evaluateSchedule(campaignIndex).schedule() : Schedule.NONE;
    }

    private Evaluation evaluateSchedule(int campaignIndex) {
        Evaluation cached = lastEvaluation;
        if (cached.campaignIndex() == campaignIndex) {
            return cached;
        }
        Schedule stored = schedules.get(campaignIndex);
        ZoneDay zoneDay = getZoneDay(stored);
        long spentMicros = getSpentMicros(campaignIndex);
        long inDoubtMicros = getInDoubtMicros(campaignIndex);
        Schedule schedule = stored.advanceToDay(zoneDay, spentMicros, inDoubtMicros);
        var evaluation = new Evaluation(
                campaignIndex, schedule, schedule.getLimitMicros(zoneDay, timeMillis, spentMicros, inDoubtMicros));
        lastEvaluation = evaluation;
        return evaluation;
    }

    private void putSchedule(int campaignIndex, Schedule schedule) {
        schedules.set(campaignIndex, schedule);
        lastEvaluation = Evaluation.NONE;
    }

    private ZoneDay getZoneDay(Schedule schedule) {
        return zoneDays.get(schedule.zoneIndex());
    }

    private long getSpentMicros(int campaignIndex) {
        return accounts.get(campaignIndex, Field.SPENT);
    }

    private long getInDoubtMicros(int campaignIndex) {
        return accounts.get(campaignIndex, Field.IN_DOUBT);
    }

    /** Returns the most that the campaign's terms permit it to have spent. */
    long getLimitMicros(int campaignIndex) {
        return hasSchedule(campaignIndex) ? evaluateSchedule(campaignIndex).limitMicros() : Long.MAX_VALUE;
    }

    /** Returns the ceiling, which the budget can lower further. */
    long getCeilingMicros(int campaignIndex) {
        Schedule stored = getStoredSchedule(campaignIndex);
        return stored.isNone()
                ? Long.MAX_VALUE
                : Math.max(stored.boundMicros(), evaluateSchedule(campaignIndex).limitMicros());
    }

    /** The leader must have reserved the money above {@code ceilingMicros}. */
    void lowerCeiling(int campaignIndex, long ceilingMicros) {
        Schedule stored = getStoredSchedule(campaignIndex);
        if (ceilingMicros < stored.boundMicros()) {
            putSchedule(campaignIndex, stored.withBoundMicros(ceilingMicros));
        }
    }

    void setTime(long millis) {
        timeMillis = millis;
        lastEvaluation = Evaluation.NONE;
    }

    /** Spreads each even campaign's remainder from the lower time. What is released stays released, and no day starts again for {@link #MAX_LEAD_MILLIS}. */
    void correctTime(long millis, IntConsumer changeListener) {
        isCorrected = true;
        discardDatesAfter(millis + MAX_LEAD_MILLIS);
        for (int campaignIndex = 0; campaignIndex < schedules.size(); campaignIndex++) {
            Schedule schedule = getSchedule(campaignIndex);
            if (schedule.terms().isPaced()) {
                restartSchedule(campaignIndex, schedule.terms(), schedule.zoneIndex(), millis);
                accounts.emptyPool(campaignIndex);
                changeListener.accept(campaignIndex);
            }
        }
        setTime(millis);
    }

    /** Moves each day that starts after {@code endMillis} to the millisecond before it, with the spend that it has. */
    private void discardDatesAfter(long endMillis) {
        for (int campaignIndex = 0; campaignIndex < schedules.size(); campaignIndex++) {
            Schedule schedule = getSchedule(campaignIndex);
            if (!schedule.isNone()) {
                SpendDay day = schedule.day();
                putSchedule(
                        campaignIndex,
                        schedule.withState(
                                getZoneDay(schedule).startMillis() > endMillis
                                        ? new SpendDay(endMillis, day.baseMicros(), 0, 0)
                                        : new SpendDay(
                                                day.endMillis(),
                                                day.baseMicros(),
                                                day.carriedMicros(),
                                                Math.min(day.carriedUntilMillis(), endMillis)),
                                schedule.even()));
            }
        }
        zoneDays.replaceAll(day -> day.startMillis() > endMillis
                ? new ZoneDay(day.zoneName(), endMillis - 1, endMillis, endMillis - 1)
                : day);
        baselines = new SpendBaselines(Math.min(baselines.latestReceiptMillis(), endMillis), baselines.baselines());
    }

    /** Precedes the change of the campaign's budget, if any. {@code editMillis} counts only before the first committed time. */
    void setTerms(int campaignIndex, ScheduleTerms.WithZone update, long editMillis) {
        Schedule stored = getStoredSchedule(campaignIndex);
        if (stored.isNone() && update.equals(ScheduleTerms.WithZone.DEFAULT)) {
            return;
        }
        int zoneIndex = zoneIndexes.computeIfAbsent(update.zoneName(), name -> {
            zoneDays.add(new ZoneDay(name, 0, 0, 0));
            return zoneDays.size() - 1;
        });
        if (zoneIndex != stored.zoneIndex() || !update.terms().equals(stored.terms())) {
            restartSchedule(campaignIndex, update.terms(), zoneIndex, timeMillis == 0 ? editMillis : timeMillis);
        }
    }

    private void restartSchedule(int campaignIndex, ScheduleTerms terms, int zoneIndex, long startMillis) {
        long spentMicros = getSpentMicros(campaignIndex);
        long inDoubtMicros = getInDoubtMicros(campaignIndex);
        Schedule previous = getSchedule(campaignIndex);
        ZoneDay zoneDay = zoneDays.get(zoneIndex);
        SpendDay day = previous.day();
        if (day.isKnown()) {
            day = day.extendThrough(getZoneDay(previous));
        } else if (zoneDay.isKnown()) {
            day = baselines.createFirstDay(campaignIndex, spentMicros, zoneDay);
        }
        EvenRelease even = EvenRelease.NONE;
        if (terms.isEven() && (day.isKnown() || !terms.hasDailyBudget())) {
            even = EvenRelease.createRelease(
                    terms,
                    day,
                    zoneDay,
                    terms.hasDailyBudget() ? Math.max(startMillis, zoneDay.startMillis()) : startMillis,
                    spentMicros,
                    inDoubtMicros,
                    previous.even().getReleasedMicros(timeMillis, spentMicros + inDoubtMicros));
        }
        var schedule = new Schedule(terms, zoneIndex, accounts.getCeilingMicros(campaignIndex), day, even);
        while (schedules.size() <= campaignIndex) {
            schedules.add(Schedule.NONE);
        }
        putSchedule(campaignIndex, schedule);
    }

    /**
     * Starts each day of {@code command} that follows its zone's latest day.
     *
     * @param minReceiptMillis money that is promised from now on pays for no receipt before this time
     */
    void startDays(LeaderCommand.StartDays command, long minReceiptMillis, IntConsumer changeListener) {
        leaseTtlMillis = command.leaseTtlMillis();
        boolean hasFirstDay = false;
        for (ZoneDay day : command.days()) {
            Integer zoneIndex = zoneIndexes.get(day.zoneName());
            if (zoneIndex != null
                    && day.startMillis() >= zoneDays.get(zoneIndex).endMillis()
                    && day.startMillis() <= minReceiptMillis) {
                hasFirstDay |= !zoneDays.get(zoneIndex).isKnown();
                zoneDays.set(zoneIndex, new ZoneDay(day.zoneName(), day.startMillis(), day.endMillis(), timeMillis));
                lastEvaluation = Evaluation.NONE;
            }
        }
        for (int campaignIndex = 0; hasFirstDay && campaignIndex < schedules.size(); campaignIndex++) {
            Schedule stored = schedules.get(campaignIndex);
            if (!stored.isNone()
                    && !stored.day().isKnown()
                    && getZoneDay(stored).isKnown()) {
                restartSchedule(campaignIndex, stored.terms(), stored.zoneIndex(), timeMillis);
                changeListener.accept(campaignIndex);
            }
        }
    }

    /** Precedes charges whose receipts are dated {@code latestReceiptMillis} or earlier. */
    void startCharges(long latestReceiptMillis, int campaignCount) {
        chargeMillis = isCorrected ? Math.min(latestReceiptMillis, timeMillis + MAX_LEAD_MILLIS) : latestReceiptMillis;
        baselines = baselines.advanceTo(chargeMillis, campaignCount, this::getSpentMicros);
    }

    /** Precedes a charge that recovery makes for an offer of {@code offerMillis}, or for unknown offers if that is 0. */
    void startRecoveryCharges(long offerMillis, int campaignCount) {
        if (timeMillis != 0) {
            startCharges(
                    Math.max(timeMillis, offerMillis) + RECOVERY_HORIZON_TTL_COUNT * leaseTtlMillis, campaignCount);
        }
    }

    /** Precedes each change of the spent or in-doubt money of a campaign that {@link #hasSchedule}. */
    @SuppressWarnings("ReferenceEquality") // Most charges change nothing, and then allocate nothing.
    void recordUse(int campaignIndex, long spentDeltaMicros, long inDoubtDeltaMicros) {
        Schedule schedule = getSchedule(campaignIndex);
        SpendDay day = spentDeltaMicros == 0
                ? schedule.day()
                : schedule.day().recordCharge(getZoneDay(schedule), spentDeltaMicros, chargeMillis);
        EvenRelease even = schedule.even();
        if (!even.isNone()) {
            long spentMicros = getSpentMicros(campaignIndex);
            long lineMicros = even.getLineMicros(timeMillis);
            long releasedMicros = Math.max(
                    spentMicros + spentDeltaMicros,
                    even.getReleasedMicros(timeMillis, spentMicros + getInDoubtMicros(campaignIndex)));
            if (schedule.terms().hasDailyBudget()
                    && getLatestUseMillis(spentDeltaMicros, inDoubtDeltaMicros)
                            >= day.getNextStartMillis(getZoneDay(schedule))) {
                // The next day can start seconds late. Each use would meanwhile release more of this day's remainder.
                even = even.endDay(timeMillis, releasedMicros);
            } else if (releasedMicros > lineMicros || inDoubtDeltaMicros < 0) {
                // Money that leaves doubt lowers the cap, which must not take back a release.
                even = even.moveAnchor(timeMillis, releasedMicros);
            } else if (releasedMicros < lineMicros) {
                even = even.spreadUnreleasedMoney(timeMillis, releasedMicros);
            }
        }
        if (day != schedule.day() || even != schedule.even()) {
            schedule = schedule.withState(day, even);
        }
        if (schedule != schedules.get(campaignIndex)) {
            schedules.set(campaignIndex, schedule);
        }
        lastEvaluation = Evaluation.NONE;
    }

    /** Returns the latest time of a bid that the change can pay for, and at least the committed time. */
    private long getLatestUseMillis(long spentDeltaMicros, long inDoubtDeltaMicros) {
        if (inDoubtDeltaMicros > 0) {
            return timeMillis + RECOVERY_HORIZON_TTL_COUNT * leaseTtlMillis;
        }
        return spentDeltaMicros > 0 ? Math.max(timeMillis, chargeMillis) : timeMillis;
    }

    long getReleaseMicros(int campaignIndex, long durationMillis) {
        EvenRelease even = getSchedule(campaignIndex).even();
        return even.isNone() ? 0 : even.getLineMicros(timeMillis + durationMillis) - even.getLineMicros(timeMillis);
    }

    /**
     * Returns when the ceiling reaches {@code ceilingMicros}, unless money is used first; {@link Long#MAX_VALUE} if it does not.
     *
     * @param nextStartFunction returns the start of the next period of the daily budget
     */
    long findCeilingMillis(
            int campaignIndex, long ceilingMicros, ToLongBiFunction<SpendDay, ZoneDay> nextStartFunction) {
        if (ceilingMicros <= getLimitMicros(campaignIndex)) {
            return timeMillis;
        }
        Schedule schedule = getSchedule(campaignIndex);
        ZoneDay zoneDay = getZoneDay(schedule);
        long spentMicros = getSpentMicros(campaignIndex);
        if (ceilingMicros - spentMicros > schedule.terms().dailyBudgetMicros()) {
            return Long.MAX_VALUE; // Nothing carries over, so no day releases that much.
        }
        EvenRelease even = schedule.even();
        if (ceilingMicros
                > Math.min(
                        schedule.getDailyLimitMicros(zoneDay, timeMillis),
                        even.day().endMicros())) {
            return timeMillis < zoneDay.startMillis()
                    ? zoneDay.startMillis()
                    : nextStartFunction.applyAsLong(schedule.day(), zoneDay);
        }
        return ceilingMicros > even.getCapMicros(spentMicros + getInDoubtMicros(campaignIndex))
                ? Long.MAX_VALUE
                : even.findLineMillis(ceilingMicros);
    }

    PacingStatus getStatus(int campaignIndex, long priceMicros) {
        Schedule schedule = getSchedule(campaignIndex);
        long spentMicros = getSpentMicros(campaignIndex);
        long budgetMicros = accounts.get(campaignIndex, Field.REQUESTED_BUDGET);
        long baseMicros = schedule.day().isKnown()
                ? schedule.day().baseMicros()
                : baselines.getSpentBefore(
                        campaignIndex, spentMicros, DailyRow.toEpochDay(timeMillis) * DailyRow.DAY_MILLIS);
        OptionalLong expectedMicros = schedule.terms().isEven()
                ? OptionalLong.of(
                        schedule.even().isNone()
                                ? spentMicros
                                : Math.min(budgetMicros, schedule.even().getExpectedMicros(timeMillis)))
                : OptionalLong.empty();
        long requiredMicros = spentMicros + getInDoubtMicros(campaignIndex) + priceMicros;
        if (requiredMicros > budgetMicros || requiredMicros <= getLimitMicros(campaignIndex)) {
            return new PacingStatus(spentMicros - baseMicros, expectedMicros, PacingStatus.Limit.NONE, timeMillis);
        }
        return new PacingStatus(
                spentMicros - baseMicros,
                expectedMicros,
                requiredMicros > schedule.getDailyLimitMicros(getZoneDay(schedule), timeMillis)
                        ? PacingStatus.Limit.DAILY_BUDGET_REACHED
                        : PacingStatus.Limit.PACED,
                findCeilingMillis(campaignIndex, requiredMicros, SpendDay::estimateNextStartMillis));
    }
}
