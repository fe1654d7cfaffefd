package com.saltmarsh.load.workload;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.Exclusions;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
        END,
        /** Excludes the domain of all of the campaign's requests: in its shared list if it has one, or else in its own field. */
        EXCLUDE,
        /** Undoes {@link #EXCLUDE}. */
        INCLUDE
    }

    public Campaign applyTo(Campaign campaign, Instant runStartTime) {
        return switch (kind) {
            case RAISE_BUDGET, LOWER_BUDGET -> campaign.withBudgetMicros(budgetMicros);
            case PAUSE -> campaign.withStatus(Campaign.Status.PAUSED);
            case RESUME -> campaign.withStatus(Campaign.Status.ACTIVE);
            case END -> campaign.withFlight(campaign.startTime(), runStartTime.plusMillis(offsetMillis));
            case EXCLUDE, INCLUDE ->
                findEditedList(campaign) != null
                        ? campaign
                        : campaign.withTargeting(campaign.targeting()
                                .withExclusions(new Exclusions(
                                        listExcludedDomains(campaign), List.of(), List.of(), List.of())));
        };
    }

    /** Returns the new content of the campaign's shared list, or null if the edit changes the campaign itself. */
    public @Nullable ExclusionList findEditedList(Campaign campaign) {
        List<String> listIds = campaign.targeting().exclusions().listIds();
        return (kind == Kind.EXCLUDE || kind == Kind.INCLUDE) && !listIds.isEmpty()
                ? new ExclusionList(listIds.getFirst(), ExclusionSet.Type.DOMAINS, listExcludedDomains(campaign))
                : null;
    }

    private List<String> listExcludedDomains(Campaign campaign) {
        return kind == Kind.EXCLUDE ? List.of(formatParentDomain(campaign.id())) : List.of();
    }

    /** The requests of a campaign whose exclusions are edited come from a subdomain of this. */
    static String formatParentDomain(String campaignId) {
        return campaignId + ".example";
    }
}
