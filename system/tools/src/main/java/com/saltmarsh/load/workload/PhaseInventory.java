package com.saltmarsh.load.workload;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.campaign.ExclusionSet;
import com.saltmarsh.campaign.Exclusions;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.load.workload.AdPlacement.Deal;
import com.saltmarsh.load.workload.AdPlacement.Size;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The campaigns, placements and edits of one {@link Phase}. */
final class PhaseInventory {
    private static final long PRICE_MICROS = 2_500;
    private static final long BACKFILL_PRICE_MICROS = 500;
    private static final long BACKFILL_BUDGET_MICROS = 20_000_000_000_000L;
    private static final long MIN_FLOOR_MICROS = 1_000;
    private static final long MAX_FLOOR_MICROS = 20_000;
    private static final int FLOORS_PER_CAMPAIGN = 8;
    private static final long MOVE_INTERVAL_MILLIS = 50;
    private static final Size SIZE = Market.BANNER_SIZES.getFirst();

    final Phase phase;
    final List<Campaign> campaigns = new ArrayList<>();
    final List<AdPlacement> placements = new ArrayList<>();
    final List<ExclusionList> lists = new ArrayList<>();
    final List<CampaignEdit> edits = new ArrayList<>();

    private final CampaignTraits traits;
    private final String idPrefix;
    private final int firstCampaignIndex;
    private final int firstPlacementIndex;
    private final int durationSeconds;

    PhaseInventory(WorkloadSpec spec, int phaseIndex, int firstCampaignIndex, int firstPlacementIndex) {
        this.firstCampaignIndex = firstCampaignIndex;
        this.firstPlacementIndex = firstPlacementIndex;
        phase = spec.phases().get(phaseIndex);
        traits = CampaignTraits.createPlain(spec);
        idPrefix = spec.idPrefix() + "-phase" + phaseIndex;
        durationSeconds = Math.min(phase.endSecond(), spec.durationSeconds()) - phase.startSecond();
        SplittableRandom random = Sampling.createRandom(spec.seed(), Sampling.Purpose.PHASE, 0, phaseIndex);
        for (int index = 0; index < phase.campaignCount(); index++) {
            String id = idPrefix + "-c" + index;
            String dealId = idPrefix + "-deal" + (phase.kind() == Phase.Kind.CASCADE ? 0 : index);
            if (phase.kind() == Phase.Kind.FLOORS) {
                for (int count = 0; count < FLOORS_PER_CAMPAIGN; count++) {
                    addPlacement(dealId, Sampling.drawLogUniform(random, MIN_FLOOR_MICROS, MAX_FLOOR_MICROS) / 10 * 10);
                }
            } else if (phase.kind() == Phase.Kind.EXCLUSIONS) {
                addPlacement(dealId, BACKFILL_PRICE_MICROS, "news." + CampaignEdit.formatParentDomain(id));
            } else if (index == 0 || phase.kind() != Phase.Kind.CASCADE) {
                addPlacement(dealId, BACKFILL_PRICE_MICROS);
            }
            switch (phase.kind()) {
                case PARALLEL -> addCampaign(id, dealId, phase.budgetMicros(), PRICE_MICROS);
                case CASCADE ->
                    addCampaign(
                            id,
                            dealId,
                            drawSmallBudgetMicros(random),
                            2 * BACKFILL_PRICE_MICROS + phase.campaignCount() - index);
                case EDITS -> addEditedCampaign(id, dealId, index % 4, computeDemandMicros(spec));
                case EXCLUSIONS -> addExcludingCampaign(id, dealId, index, 100 * computeDemandMicros(spec));
                case MOVING -> addCampaign(id, dealId, drawSmallBudgetMicros(random), PRICE_MICROS);
                case FLOORS ->
                    addCampaign(id, dealId, drawSmallBudgetMicros(random), MIN_FLOOR_MICROS, MAX_FLOOR_MICROS);
                case PACED, MIDNIGHT ->
                    throw new IllegalArgumentException("kind=%s has no inventory".formatted(phase.kind()));
            }
        }
        addCampaign(formatBackfillId(), formatBackfillId(), BACKFILL_BUDGET_MICROS, BACKFILL_PRICE_MICROS);
    }

    /** Returns the placement of a request that is due about {@code offsetMillis} after the start of the run. */
    AdPlacement drawPlacement(SplittableRandom random, long offsetMillis) {
        return phase.kind() == Phase.Kind.MOVING
                ? placements.get((int) (offsetMillis / MOVE_INTERVAL_MILLIS % placements.size()))
                : Sampling.drawElement(random, placements);
    }

    private static long drawSmallBudgetMicros(SplittableRandom random) {
        return Sampling.drawLogUniform(random, 2_000_000, 20_000_000);
    }

    /** Returns the price of the requests that one campaign gets during the phase. */
    private long computeDemandMicros(WorkloadSpec spec) {
        double requestsPerSecond = phase.trafficShare() == 0 || spec.revision() < 2
                ? Phase.PACED_REQUESTS_PER_SECOND
                : phase.trafficShare() * spec.requestsPerSecond() / phase.campaignCount();
        return PRICE_MICROS * (long) Math.ceil(requestsPerSecond * durationSeconds);
    }

    /** Both budget edits set 60% of the phase's demand, so that the new budget is reached. */
    private void addEditedCampaign(String id, String dealId, int variant, long demandMicros) {
        long budgetMicros = variant == 0 ? demandMicros / 4 : demandMicros * 100;
        addCampaign(id, dealId, budgetMicros, PRICE_MICROS);
        switch (variant) {
            case 0 -> addEdit(40, CampaignEdit.Kind.RAISE_BUDGET, demandMicros * 6 / 10);
            case 1 -> addEdit(30, CampaignEdit.Kind.LOWER_BUDGET, demandMicros * 6 / 10);
            case 2 -> {
                addEdit(20, CampaignEdit.Kind.PAUSE, budgetMicros);
                addEdit(60, CampaignEdit.Kind.RESUME, budgetMicros);
            }
            default -> addEdit(50, CampaignEdit.Kind.END, budgetMicros);
        }
    }

    /** The edits are spread over the phase, so that some race any fault in it. */
    private void addExcludingCampaign(String id, String dealId, int index, long budgetMicros) {
        addCampaign(id, dealId, budgetMicros, PRICE_MICROS);
        if (index % 2 == 1) {
            lists.add(new ExclusionList(id, ExclusionSet.Type.DOMAINS, List.of()));
            Campaign campaign = campaigns.removeLast();
            campaigns.add(campaign.withTargeting(
                    campaign.targeting().withExclusions(new Exclusions(List.of(), List.of(), List.of(), List.of(id)))));
        }
        int elapsedPercent = 10 + 50 * index / phase.campaignCount();
        addEdit(elapsedPercent, CampaignEdit.Kind.EXCLUDE, budgetMicros);
        addEdit(elapsedPercent + 20, CampaignEdit.Kind.INCLUDE, budgetMicros);
    }

    private void addEdit(int elapsedPercent, CampaignEdit.Kind kind, long budgetMicros) {
        long offsetMillis = phase.startSecond() * 1_000L + durationSeconds * 10L * elapsedPercent;
        edits.add(new CampaignEdit(offsetMillis, firstCampaignIndex + campaigns.size() - 1, kind, budgetMicros));
    }

    private void addPlacement(String dealId, long floorMicros) {
        addPlacement(dealId, floorMicros, idPrefix + ".example");
    }

    private void addPlacement(String dealId, long floorMicros, String domain) {
        List<Deal> deals = List.of(new Deal(dealId, floorMicros), new Deal(formatBackfillId(), BACKFILL_PRICE_MICROS));
        placements.add(new AdPlacement(
                firstPlacementIndex + placements.size(),
                domain,
                false,
                List.of(SIZE),
                null,
                0,
                deals,
                true,
                List.of(),
                List.of(),
                Restrictions.DEFAULT,
                PlacementFeatures.NONE));
    }

    private void addCampaign(String id, String dealId, long budgetMicros, long priceMicros) {
        addCampaign(id, dealId, budgetMicros, priceMicros, priceMicros);
    }

    private void addCampaign(String id, String dealId, long budgetMicros, long priceMicros, long maxPriceMicros) {
        campaigns.add(new Campaign(
                id,
                "direct",
                Campaign.Status.ACTIVE,
                budgetMicros,
                priceMicros,
                maxPriceMicros,
                null,
                null,
                new Targeting(List.of(dealId), List.of(), List.of(), List.of(), List.of()),
                List.of(new Creatives(id, "direct", List.of("IAB22"), traits).createBanner(SIZE))));
    }

    private String formatBackfillId() {
        return idPrefix + "-backfill";
    }
}
