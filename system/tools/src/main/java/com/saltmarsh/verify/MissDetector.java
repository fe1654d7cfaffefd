package com.saltmarsh.verify;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.verify.CandidateIndex.Candidate;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the campaign that should have won an impression, for the verifier and the simulator. Queries may run concurrently. */
public final class MissDetector {
    private static final MissDefinition[] DEFINITIONS = MissDefinition.values();

    /** The entitlement of one impression under each {@link MissDefinition}. */
    public static final class Entitlements {
        static final Entitlements NONE = new Entitlements();

        private final @Nullable Entitlement[] byDefinition = new Entitlement[DEFINITIONS.length];

        /** Returns null if neither the winner nor a campaign with a higher price had enough budget left. */
        public @Nullable Entitlement get(MissDefinition definition) {
            return byDefinition[definition.ordinal()];
        }

        public boolean isMissed(MissDefinition definition) {
            Entitlement entitlement = get(definition);
            return entitlement != null && entitlement.isMissed();
        }
    }

    private final List<CampaignHistory> campaigns;
    private final long clockSkewMicros;
    private final CandidateIndex undepletedCampaigns;

    /** Each of {@code campaigns} must be {@linkplain CampaignHistory#finishRecording finished}. */
    public MissDetector(List<CampaignHistory> campaigns, long clockSkewMicros) {
        this.campaigns = campaigns;
        this.clockSkewMicros = clockSkewMicros;
        undepletedCampaigns = new CandidateIndex(campaigns);
    }

    /** Speeds up later queries, whose requests must have been sent at {@code timeMicros} or later. */
    public void advanceTime(long timeMicros) {
        undepletedCampaigns.removeDepletedCampaigns(timeMicros);
    }

    /**
     * The best entitled campaign above the winner has a miss, even if a still better one with less left should have won.
     *
     * @param winnerIndex -1 for a no-bid
     */
    public Entitlements findEntitlements(Exchange exchange, int winnerIndex) {
        boolean isOutranked = findMiss(exchange, MissDefinition.STRICT_AT_ANY_REMAINDER) != null;
        var entitlements = new Entitlements();
        for (MissDefinition definition : DEFINITIONS) {
            Entitlement miss = isOutranked ? findMiss(exchange, definition) : null;
            entitlements.byDefinition[definition.ordinal()] =
                    miss == null && winnerIndex >= 0 ? findWin(exchange, campaigns.get(winnerIndex), definition) : miss;
        }
        return entitlements;
    }

    /** Returns the best campaign above the winner that had more than its maximum price left. */
    @Nullable
    CampaignHistory findRefusedCampaign(Exchange exchange) {
        Candidate refused = findOutrankingCampaign(
                exchange,
                candidate -> hasRemainder(
                        candidate.campaign(),
                        exchange,
                        MissDefinition.STRICT_AT_ANY_REMAINDER,
                        candidate.campaign().campaign.maxBidPriceMicros() + 1,
                        exchange.receivedMicros()));
        return refused == null ? null : refused.campaign();
    }

    private @Nullable Entitlement findMiss(Exchange exchange, MissDefinition definition) {
        Candidate missed = findOutrankingCampaign(
                exchange,
                candidate -> hasRemainder(
                        candidate.campaign(),
                        exchange,
                        definition,
                        candidate.priceMicros(),
                        exchange.receivedMicros()));
        return missed == null ? null : new Entitlement(missed.campaign().index, missed.priceMicros(), true);
    }

    /** A win counts if the remainder suffices when its own price is spent, so the wins are the budget's first 95%. */
    private @Nullable Entitlement findWin(Exchange exchange, CampaignHistory winner, MissDefinition definition) {
        long spentAtMicros = definition.isLinearized ? exchange.sentMicros() : exchange.receivedMicros();
        return winner.hasAmpleRelease(exchange) && hasRemainder(winner, exchange, definition, 1, spentAtMicros)
                ? new Entitlement(winner.index, exchange.answer().getSpentMicros(), false)
                : null;
    }

    private @Nullable Candidate findOutrankingCampaign(Exchange exchange, Predicate<Candidate> filter) {
        return undepletedCampaigns.findBest(
                exchange.request(),
                campaign -> campaign.isDepleted(exchange.receivedMicros()) || !campaign.hasAmpleRelease(exchange),
                exchange.answer().getSpentMicros(),
                filter);
    }

    /** Whether the campaign was active, and had both {@code minimumMicros} and the definition's share at that time. */
    private boolean hasRemainder(
            CampaignHistory campaign,
            Exchange exchange,
            MissDefinition definition,
            long minimumMicros,
            long timeMicros) {
        long budgetMicros = campaign.getCertainBudgetMicros(exchange.sentMicros(), exchange.receivedMicros());
        long requiredMicros = Math.max(minimumMicros, Math.ceilDiv(budgetMicros, 100) * definition.remainingPercent);
        return campaign.isChargedAtMost(
                budgetMicros - requiredMicros, timeMicros + clockSkewMicros, definition.isLinearized);
    }
}
