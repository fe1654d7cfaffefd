package com.saltmarsh.verify;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.saltmarsh.load.record.Percentiles;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on a run. Checks and misses cover all of it; the traffic figures leave out the warm-up.
 *
 * @param wrongReportCount the violations of P4 that are wrong reports, and not refusals
 * @param goodputPerSecond correct answers within the latency limit; a miss at 5% is not correct
 * @param strictMisses as {@code missesAtFivePercent}, but bids in flight do not count as spent
 */
public record VerificationReport(
        List<Check> checks,
        @JsonIgnore long wrongReportCount,
        long requestCount,
        double goodputPerSecond,
        double goodShare,
        double bidShare,
        Percentiles latency,
        Misses missesAtFivePercent,
        Misses strictMisses,
        Misses missesAtOnePercent,
        List<FaultImpact> faults,
        List<StallSummary> stalls,
        @JsonIgnore Timeline timeline) {
    /** Refusals of a campaign with {@code remainingMicros} left, and no bid between them. Times count from the start. */
    public record StallSummary(
            String campaignId, long startMillis, long endMillis, long refusalCount, long remainingMicros) {}

    /**
     * Impressions outside fault windows that a campaign with a given share of its budget left should have won.
     *
     * @param budgetNoBidCount the misses that got a {@code budget} no-bid; a runner-up won the others
     * @param worstCampaignId among those with at least 100 impressions; null if none of them has a miss
     */
    public record Misses(
            long impressionCount,
            long missCount,
            long budgetNoBidCount,
            double missShare,
            @Nullable String worstCampaignId,
            double worstMissShare) {
        public String formatText() {
            return String.format(
                            Locale.ROOT,
                            "%d of %d impressions missed (%.4f%%), %d as budget no-bids, worst campaign %.2f%%",
                            missCount,
                            impressionCount,
                            100 * missShare,
                            budgetNoBidCount,
                            100 * worstMissShare)
                    + (worstCampaignId == null ? "" : " (" + worstCampaignId + ")");
        }
    }

    /**
     * The cost of one fault, or of several that overlap. Durations count from its start.
     *
     * @param lostBidCount requests in the fault's window that got no correct answer
     * @param unansweredCount those of them that were sent and never answered
     * @param moneyStrandedMillis the longest time for which money was seen in doubt, or stalled outside the wallet
     * @param moneyReturnedMillis an upper bound; null if the run does not show that the money returned
     * @param leasesSettledMillis when reports showed a lost gateway's money back in the wallet; null if no gateway
     *     failed, or the run does not show it
     * @param goodputRecoveredMillis null if goodput was not back to 95% by the end of the window
     */
    public record FaultImpact(
            String description,
            long startMillis,
            long lostBidCount,
            long unansweredCount,
            long presumedMicros,
            long maxInDoubtMicros,
            long moneyStrandedMillis,
            @Nullable Long moneyReturnedMillis,
            @Nullable Long leasesSettledMillis,
            long longestReportRefusalMillis,
            @Nullable Long goodputRecoveredMillis) {

        String formatText() {
            return """
                    Fault at %s, %s
                        %d bids lost (%d unanswered), %d micros presumed, %d in doubt
                        money seen stranded for %d ms, and spent to the end %s%s
                        reports refused for %d ms, goodput back to 95%% %s""".formatted(
                    Violations.formatSeconds(startMillis * 1_000),
                    description,
                    lostBidCount,
                    unansweredCount,
                    presumedMicros,
                    maxInDoubtMicros,
                    moneyStrandedMillis,
                    formatDelay(moneyReturnedMillis),
                    leasesSettledMillis == null ? "" : "; cell leases settled " + formatDelay(leasesSettledMillis),
                    longestReportRefusalMillis,
                    formatDelay(goodputRecoveredMillis));
        }

        private static String formatDelay(@Nullable Long millis) {
            return millis == null ? "at no observed time" : "within " + millis + " ms";
        }
    }

    /** Whether no check is violated. Some may not have been exercised. */
    public boolean isValid() {
        return checks.stream().noneMatch(check -> check.verdict() == Check.Verdict.VIOLATED);
    }

    public Check getCheck(Check.Name name) {
        return checks.stream().filter(check -> check.name() == name).findFirst().orElseThrow();
    }

    public String formatText() {
        StringBuilder text = new StringBuilder();
        for (Check check : checks) {
            text.append("%-16s %-14s %s\n"
                    .formatted(check.name().getTitle(), check.verdict().name().replace('_', ' '), check.evidence()));
            check.examples()
                    .forEach(example -> text.append("    ").append(example).append('\n'));
            if (check.violationCount() > check.examples().size()) {
                text.append("    and %d more\n"
                        .formatted(check.violationCount() - check.examples().size()));
            }
        }
        text.append("Strict misses: ").append(strictMisses.formatText()).append('\n');
        text.append("With 1% of the budget left: ")
                .append(missesAtOnePercent.formatText())
                .append('\n');
        faults.forEach(fault -> text.append(fault.formatText()).append('\n'));
        return text.append(String.format(
                        Locale.ROOT,
                        "verdict=%s requests=%d goodput=%.0f/s good_share=%.3f%% bid_share=%.2f%% p50=%.2fms p99=%.2fms p99.9=%.2fms",
                        isValid() ? "valid" : "violated",
                        requestCount,
                        goodputPerSecond,
                        100 * goodShare,
                        100 * bidShare,
                        latency.p50Millis(),
                        latency.p99Millis(),
                        latency.p999Millis()))
                .toString();
    }
}
