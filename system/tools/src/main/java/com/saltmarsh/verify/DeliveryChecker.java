package com.saltmarsh.verify;

import static com.saltmarsh.verify.ReleasePeriod.DAY_START_MICROS;
import static com.saltmarsh.verify.ReleasePeriod.SECOND_MICROS;
import static com.saltmarsh.verify.Violations.formatSeconds;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.RequestOutcome;
import com.saltmarsh.load.workload.Workload;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Checks that released money is not stranded: a campaign with ample demand keeps to its even schedule, and bids soon after midnight.
 * Its demand is the impressions that it won, or would have won with money. A period is judged from its start until the first second
 * with a fault or without ample demand.
 */
public final class DeliveryChecker {
    /** Ample demand is worth this multiple of the campaign's rate, and of its price, in each second. */
    private static final int DEMAND_FACTOR = 4;

    /** The last 2% of a shorter flight are less than a second. */
    private static final long MIN_COMPLETE_FLIGHT_MICROS = 50 * SECOND_MICROS;

    private static final class JudgedPeriod {
        final CampaignHistory entry;
        final ReleasePeriod period;
        /** The second after the last one with ample demand. */
        long endSecond;

        JudgedPeriod(CampaignHistory entry, ReleasePeriod period) {
            this.entry = entry;
            this.period = period;
            endSecond = Math.ceilDiv(period.startMicros(), SECOND_MICROS);
        }

        long getEndMicros() {
            return endSecond * SECOND_MICROS;
        }

        boolean isNextSecond(int second) {
            long limitMicros =
                    period.isEven() ? period.endMicros() : period.startMicros() + DAY_START_MICROS + SECOND_MICROS;
            return second == endSecond && getEndMicros() + SECOND_MICROS <= limitMicros;
        }
    }

    private final Workload workload;
    private final List<JudgedPeriod> periods;
    private final CandidateIndex candidates;
    private final MissDetector missDetector;
    /** By campaign: the demand that the current second still lacks. The search skips a campaign once it is not positive. */
    private final AtomicLongArray lackingMicros;

    /** Each of {@code campaigns} must be {@linkplain CampaignHistory#finishRecording finished}. */
    public DeliveryChecker(Workload workload, List<CampaignHistory> campaigns) {
        this.workload = workload;
        periods = campaigns.stream()
                .flatMap(entry -> entry.periods.stream()
                        .filter(period -> period.isEven() || period.followsMidnight())
                        .map(period -> new JudgedPeriod(entry, period)))
                .toList();
        candidates = new CandidateIndex(
                periods.stream().map(judged -> judged.entry).distinct().toList());
        missDetector = new MissDetector(campaigns, /* clockSkewMicros= */ 0);
        lackingMicros = new AtomicLongArray(campaigns.size());
    }

    /** Must be called for one second after another, except for those with a fault. */
    public void addSecond(List<Exchange> exchanges, int second) {
        List<JudgedPeriod> current =
                periods.stream().filter(judged -> judged.isNextSecond(second)).toList();
        if (current.isEmpty()) {
            return;
        }
        for (JudgedPeriod judged : current) {
            long rateMicros = judged.period.computeReleaseMicros(SECOND_MICROS);
            lackingMicros.set(
                    judged.entry.index,
                    DEMAND_FACTOR * Math.max(rateMicros, judged.entry.campaign.maxBidPriceMicros()));
        }
        exchanges.parallelStream().forEach(this::addDemand);
        for (JudgedPeriod judged : current) {
            judged.endSecond += lackingMicros.getAndSet(judged.entry.index, 0) <= 0 ? 1 : 0;
        }
    }

    private void addDemand(Exchange exchange) {
        RequestOutcome outcome = exchange.answer().outcome();
        if (outcome != RequestOutcome.BID && outcome != RequestOutcome.NO_MATCH && outcome != RequestOutcome.BUDGET) {
            return;
        }
        int winnerIndex = workload.findCampaignIndex(exchange.answer().getWinnerId());
        if (winnerIndex >= 0 && lackingMicros.get(winnerIndex) > 0) {
            lackingMicros.addAndGet(winnerIndex, -exchange.answer().getSpentMicros());
        }
        IntSet visitedIndexes = new IntArraySet();
        candidates.findBest(
                exchange.request(),
                entry -> lackingMicros.get(entry.index) <= 0 || entry.index == winnerIndex,
                findPriceToBeatMicros(exchange),
                candidate -> {
                    if (visitedIndexes.add(candidate.campaign().index)) {
                        lackingMicros.addAndGet(candidate.campaign().index, -candidate.priceMicros());
                    }
                    return false;
                });
    }

    /** A {@code budget} no-bid that P5 counts as a miss is no demand of the campaigns below the one that missed it. */
    private long findPriceToBeatMicros(Exchange exchange) {
        Entitlement miss = exchange.answer().outcome() == RequestOutcome.BUDGET
                ? missDetector.findEntitlements(exchange, -1).get(MissDefinition.LINEARIZED)
                : null;
        return miss == null ? exchange.answer().getSpentMicros() : miss.priceMicros() - 1;
    }

    public Check checkDelivery() {
        var violations = new Violations(Check.Name.DELIVERY);
        var totals = new Totals();
        for (JudgedPeriod judged : periods) {
            if (judged.getEndMicros() < judged.period.startMicros() + DAY_START_MICROS) {
                continue;
            }
            if (judged.period.isEven()) {
                checkLag(judged, violations, totals);
                checkCompletion(judged, violations, totals);
            } else {
                checkFirstBid(judged, violations, totals);
            }
        }
        return violations.toCheck(totals.scheduleCount + totals.midnightCount > 0, totals.formatText());
    }

    private static void checkLag(JudgedPeriod judged, Violations violations, Totals totals) {
        ReleasePeriod period = judged.period;
        SpendSeries spend = judged.entry.spend;
        long twoPricesMicros = 2 * judged.entry.campaign.maxBidPriceMicros();
        // 2% of a long flight is hours, so such a flight may lag only by the money that accumulates.
        long toleranceMicros = Math.max(
                Math.max(
                        twoPricesMicros,
                        period.computeReleaseMicros(period.isDay() ? DAY_START_MICROS : SECOND_MICROS)),
                Math.min(judged.entry.campaign.budgetMicros() / 50, period.computeBurstMicros() + twoPricesMicros));
        long earlierMicros = period.followsMidnight() ? spend.getSpendAt(period.startMicros() - SECOND_MICROS) : 0;
        long maxLagMicros = 0;
        long maxLagTimeMicros = 0;
        // The lag is largest just before a bid, or at the end.
        int endIndex = spend.countBidsUntil(judged.getEndMicros());
        for (int index = spend.countBidsUntil(period.startMicros()); index <= endIndex; index++) {
            long timeMicros = index < endIndex ? spend.getTimeMicros(index) - 1 : judged.getEndMicros();
            long lagMicros = period.computeScheduledMicros(timeMicros)
                    - (judged.entry.getChargedMicros(timeMicros) - earlierMicros);
            if (lagMicros > maxLagMicros) {
                maxLagMicros = lagMicros;
                maxLagTimeMicros = timeMicros;
            }
        }
        totals.scheduleCount++;
        totals.maxToleranceShare = Math.max(totals.maxToleranceShare, (double) maxLagMicros / toleranceMicros);
        if (maxLagMicros > toleranceMicros) {
            violations.addViolation(
                    "%s was %d micros behind the schedule of %s at %s, with toleranceMicros=%d and budgetMicros=%d"
                            .formatted(
                                    judged.entry.campaign.id(),
                                    maxLagMicros,
                                    period.describePeriod(),
                                    formatSeconds(maxLagTimeMicros),
                                    toleranceMicros,
                                    judged.entry.campaign.budgetMicros()));
        }
    }

    private static void checkCompletion(JudgedPeriod judged, Violations violations, Totals totals) {
        ReleasePeriod period = judged.period;
        if (period.isDay()
                || judged.getEndMicros() + SECOND_MICROS <= period.endMicros()
                || period.endMicros() - period.startMicros() < MIN_COMPLETE_FLIGHT_MICROS) {
            return;
        }
        long unspentMicros = judged.entry.getFinalRemainderMicros();
        totals.endedCount++;
        totals.maxUnspentShare = Math.max(totals.maxUnspentShare, (double) unspentMicros / period.amountMicros());
        if (unspentMicros > Math.max(period.amountMicros() / 100, 2 * judged.entry.campaign.maxBidPriceMicros())) {
            violations.addViolation("%s ended with %d of budgetMicros=%d unspent"
                    .formatted(judged.entry.campaign.id(), unspentMicros, period.amountMicros()));
        }
    }

    private static void checkFirstBid(JudgedPeriod judged, Violations violations, Totals totals) {
        ReleasePeriod day = judged.period;
        SpendSeries spend = judged.entry.spend;
        // Bids around midnight may count against both days.
        long doubtfulMicros =
                judged.entry.getChargedMicros(day.startMicros()) - spend.getSpendAt(day.startMicros() - SECOND_MICROS);
        if (day.amountMicros() - doubtfulMicros < judged.entry.campaign.maxBidPriceMicros()) {
            return;
        }
        int firstIndex = spend.countBidsUntil(day.startMicros());
        totals.midnightCount++;
        if (firstIndex == spend.countBidsUntil(day.startMicros() + DAY_START_MICROS)) {
            violations.addViolation("%s did not bid within 5 s of its midnight at %s, with dailyBudgetMicros=%d"
                    .formatted(judged.entry.campaign.id(), formatSeconds(day.startMicros()), day.amountMicros()));
        } else {
            totals.maxMidnightDelayMicros =
                    Math.max(totals.maxMidnightDelayMicros, spend.getTimeMicros(firstIndex) - day.startMicros());
        }
    }

    private static final class Totals {
        int scheduleCount;
        double maxToleranceShare;
        int endedCount;
        double maxUnspentShare;
        int midnightCount;
        long maxMidnightDelayMicros;

        String formatText() {
            var parts = new StringJoiner(", ", "with ample demand, ", "")
                    .setEmptyValue("no paced campaign had ample demand for 5 s without a fault");
            if (scheduleCount > 0) {
                parts.add(String.format(
                        Locale.ROOT,
                        "%d schedules lagged by up to %.0f%% of their tolerance",
                        scheduleCount,
                        100 * maxToleranceShare));
            }
            if (endedCount > 0) {
                parts.add(String.format(
                        Locale.ROOT, "%d flights ended with up to %.2f%% unspent", endedCount, 100 * maxUnspentShare));
            }
            if (midnightCount > 0) {
                parts.add("%d campaigns bid within %s of midnight"
                        .formatted(midnightCount, formatSeconds(maxMidnightDelayMicros)));
            }
            return parts.toString();
        }
    }
}
