package com.saltmarsh.verify;

import com.saltmarsh.load.record.Exchange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds money that could not be spent. A stall is a series of refusals of a campaign that has more than one price left,
 * with none of its bids in between. Shorter series are normal while a campaign's last slices are recalled.
 */
final class StallTracker {
    private static final int MIN_REFUSAL_COUNT = 5;
    private static final long MIN_DURATION_MICROS = 1_000_000;

    /** Runs from the first refusal's response to the last refusal's request. */
    record Stall(CampaignHistory campaign, long startMicros, long endMicros, long refusalCount) {
        /** Whether the campaign never bid again. */
        boolean isFinal() {
            return campaign.spend.getLastBidMicros() <= startMicros;
        }

        String describeStall() {
            return "%s was refused %d times from %s to %s with chargedMicros=%d of budgetMicros=%d and maxBidPriceMicros=%d"
                    .formatted(
                            campaign.campaign.id(),
                            refusalCount,
                            Violations.formatSeconds(startMicros),
                            Violations.formatSeconds(endMicros),
                            campaign.getChargedMicros(endMicros),
                            campaign.getCertainBudgetMicros(endMicros, endMicros),
                            campaign.campaign.maxBidPriceMicros());
        }

        VerificationReport.StallSummary toSummary() {
            return new VerificationReport.StallSummary(
                    campaign.campaign.id(),
                    startMicros / 1_000,
                    endMicros / 1_000,
                    refusalCount,
                    campaign.getRemainderMicros(endMicros));
        }

        private Stall mergeWith(Stall other) {
            return new Stall(
                    campaign,
                    Math.min(startMicros, other.startMicros),
                    Math.max(endMicros, other.endMicros),
                    refusalCount + other.refusalCount);
        }
    }

    private record Gap(int campaignIndex, int precedingBidCount) {}

    private final Map<Gap, Stall> refusalsByGap = new LinkedHashMap<>();

    void addRefusal(CampaignHistory campaign, Exchange exchange) {
        refusalsByGap.merge(
                new Gap(campaign.index, campaign.spend.countBidsUntil(exchange.receivedMicros())),
                new Stall(campaign, exchange.receivedMicros(), exchange.sentMicros(), 1),
                Stall::mergeWith);
    }

    List<Stall> getStalls() {
        return refusalsByGap.values().stream()
                .filter(stall -> stall.refusalCount() >= MIN_REFUSAL_COUNT
                        && stall.endMicros() - stall.startMicros() >= MIN_DURATION_MICROS)
                .toList();
    }
}
