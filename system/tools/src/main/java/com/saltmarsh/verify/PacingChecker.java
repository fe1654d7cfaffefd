package com.saltmarsh.verify;

import static com.saltmarsh.verify.ReleasePeriod.SECOND_MICROS;
import static com.saltmarsh.verify.Violations.formatSeconds;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.workload.Workload;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Checks that no campaign spends more in a local day than its daily budget, or sooner than its schedule allows. */
public final class PacingChecker {
    /** How far ledger time may be ahead of a correct clock. */
    static final long MAX_TIME_LEAD_MICROS = 100_000;

    /** How far it may be behind at a gateway, which gets it from the leader with the delay of a busy machine. */
    static final long MAX_TIME_LAG_MICROS = 500_000;

    private final Workload workload;
    private final List<CampaignHistory> campaigns;
    private final long leadMicros;
    private final long lagMicros;
    /** By campaign and period: the bids that were requested and received within it. */
    private final long[][] receivedMicros;
    /** By campaign and period: the confirmed and presumed receipts that are dated within it. */
    private final long[][] receiptMicros;

    /** By campaign: the last response whose bid may belong to the day before. */
    private final long[] lastEarlierResponseMicros;

    /** Each of {@code campaigns} must be {@linkplain CampaignHistory#finishRecording finished}. */
    public PacingChecker(Workload workload, List<CampaignHistory> campaigns, long clockSkewMicros) {
        this.workload = workload;
        this.campaigns = campaigns;
        leadMicros = clockSkewMicros + MAX_TIME_LEAD_MICROS;
        lagMicros = clockSkewMicros + MAX_TIME_LAG_MICROS;
        receivedMicros = createTotals();
        receiptMicros = createTotals();
        lastEarlierResponseMicros = new long[campaigns.size()];
    }

    private long[][] createTotals() {
        return campaigns.stream().map(entry -> new long[entry.periods.size()]).toArray(long[][]::new);
    }

    /** Counts a bid in its day. {@code winnerIndex} is -1 for a no-bid. */
    public void addExchange(Exchange exchange, int winnerIndex) {
        if (winnerIndex >= 0) {
            addSpend(
                    receivedMicros,
                    winnerIndex,
                    exchange.sentMicros() - lagMicros,
                    exchange.receivedMicros() + leadMicros,
                    exchange.answer().getSpentMicros());
            List<ReleasePeriod> periods = campaigns.get(winnerIndex).periods;
            if (periods.size() > 1
                    && exchange.sentMicros() - lagMicros < periods.getLast().startMicros()) {
                lastEarlierResponseMicros[winnerIndex] =
                        Math.max(lastEarlierResponseMicros[winnerIndex], exchange.receivedMicros());
            }
        }
    }

    void addReceipt(int campaignIndex, String time, long priceMicros) {
        if (campaigns.get(campaignIndex).campaign.pacing().hasDailyBudget()) {
            long timeMicros = workload.getStartTime().until(Instant.parse(time), ChronoUnit.MICROS);
            addSpend(receiptMicros, campaignIndex, timeMicros, timeMicros, priceMicros);
        }
    }

    private void addSpend(long[][] totals, int campaignIndex, long fromMicros, long toMicros, long priceMicros) {
        for (int index = 0; index < totals[campaignIndex].length; index++) {
            ReleasePeriod period = campaigns.get(campaignIndex).periods.get(index);
            // No bid precedes the first day.
            if ((fromMicros >= period.startMicros() || !period.followsMidnight()) && toMicros < period.endMicros()) {
                totals[campaignIndex][index] += priceMicros;
            }
        }
    }

    public Check checkDailyLimits() {
        var violations = new Violations(Check.Name.P6);
        int reachedCount = 0;
        int reachedAfterMidnightCount = 0;
        for (CampaignHistory entry : campaigns) {
            for (int index = 0; index < entry.periods.size(); index++) {
                ReleasePeriod day = entry.periods.get(index);
                long bidMicros = receivedMicros[entry.index][index];
                long spentMicros = Math.max(bidMicros, receiptMicros[entry.index][index]);
                if (!day.isDay() || spentMicros == 0) {
                    continue;
                }
                if (spentMicros > day.amountMicros()) {
                    violations.addViolation("%s has %s of %d micros in %s, with dailyBudgetMicros=%d"
                            .formatted(
                                    entry.campaign.id(),
                                    bidMicros > day.amountMicros() ? "received bids" : "receipts",
                                    bidMicros > day.amountMicros() ? bidMicros : spentMicros,
                                    day.describePeriod(),
                                    day.amountMicros()));
                }
                if (day.amountMicros() - spentMicros <= entry.campaign.maxBidPriceMicros()) {
                    reachedCount++;
                    reachedAfterMidnightCount += day.followsMidnight() ? 1 : 0;
                }
            }
        }
        return violations.toCheck(
                reachedCount > 0,
                "%d daily budgets were reached, %d of them after a midnight"
                        .formatted(reachedCount, reachedAfterMidnightCount));
    }

    public Check checkRelease() {
        var violations = new Violations(Check.Name.RELEASE);
        int boundCount = 0;
        for (CampaignHistory entry : campaigns) {
            // The line starts one price ahead. Money that cells hold at midnight stays spendable.
            long headStartMicros = entry.campaign.maxBidPriceMicros();
            for (ReleasePeriod period : entry.periods) {
                if (period.isEven()) {
                    boundCount += checkLine(entry, period, headStartMicros, violations) ? 1 : 0;
                    headStartMicros = 2 * entry.campaign.maxBidPriceMicros() + period.computeBurstMicros();
                }
            }
        }
        return violations.toCheck(
                boundCount > 0, "%d even schedules were reached by their campaign's bids".formatted(boundCount));
    }

    /** Returns whether the bids came within a second of the line. */
    private boolean checkLine(
            CampaignHistory entry, ReleasePeriod period, long headStartMicros, Violations violations) {
        long fromMicros = period.followsMidnight() ? lastEarlierResponseMicros[entry.index] : -Incident.NEVER;
        long earlierMicros = entry.spend.getSpendAt(fromMicros);
        boolean isReached = false;
        int endIndex = entry.spend.countBidsUntil(period.endMicros() - leadMicros);
        for (int index = entry.spend.countBidsUntil(fromMicros); index < endIndex; index++) {
            long timeMicros = entry.spend.getTimeMicros(index);
            long spentMicros = entry.spend.getSpendAfterBid(index) - earlierMicros;
            long allowedMicros = period.computeScheduledMicros(timeMicros + leadMicros) + headStartMicros;
            if (spentMicros > allowedMicros) {
                violations.addViolation("%s had spent %d micros of %s at %s, when at most %d were released"
                        .formatted(
                                entry.campaign.id(),
                                spentMicros,
                                period.describePeriod(),
                                formatSeconds(timeMicros),
                                allowedMicros));
                return true;
            }
            isReached |= timeMicros > period.startMicros() + 2 * SECOND_MICROS
                    && spentMicros >= period.computeScheduledMicros(timeMicros - SECOND_MICROS);
        }
        return isReached;
    }
}
