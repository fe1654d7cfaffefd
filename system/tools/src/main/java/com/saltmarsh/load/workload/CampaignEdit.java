package com.saltmarsh.load.workload;

import com.saltmarsh.campaign.Campaign;
import java.time.Instant;

/**
 * A change to one campaign, due {@code offsetMillis} after the start of the run.
 *
 * @param campaignIndex an index into {@link Workload#getCampaigns}
 * @param budgetMicros the campaign's budget after the edit
 */
public record CampaignEdit(long offsetMillis, int campaignIndex, Kind kind, long budgetMicros) {

    /** What an edit changes. */
    public enum Kind {
        RAISE_BUDGET,
        LOWER_BUDGET,
        PAUSE,
        RESUME,
        /** Sets the end time to the time at which the edit is due. */
        END
    }

    public Campaign applyTo(Campaign campaign, Instant runStartTime) {
        return switch (kind) {
            case RAISE_BUDGET, LOWER_BUDGET -> campaign.withBudgetMicros(budgetMicros);
            case PAUSE -> campaign.withStatus(Campaign.Status.PAUSED);
            case RESUME -> campaign.withStatus(Campaign.Status.ACTIVE);
            case END -> campaign.withFlight(campaign.startTime(), runStartTime.plusMillis(offsetMillis));
        };
    }
}
