package com.saltmarsh.simulator.fault;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The campaigns, edits and requests of a fault simulation. Budgets are small, so that faults meet their last micros. */
final class RandomWorkload {
    private static final int MAX_CAMPAIGN_COUNT = 6;
    private static final List<Integer> BUDGETS_IN_PRICES = List.of(8, 38, 38, 100, 300, 1000, 5000, 1_000_000);
    private static final int MEAN_BURST_SIZE = 12;
    private static final long MAX_INTERVAL_IN_BURST_NANOS = 200_000;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final CampaignTable campaigns;
    private final AdminCaller adminCaller;
    private final @Nullable RandomPacing pacing;
    private final boolean isBursty;
    private long meanIntervalNanos;
    private boolean stopped;

    /** With {@code isBursty}, the traffic is about six times as fast, and arrives in bursts that fill the workers' batches. */
    RandomWorkload(SimulatedCluster cluster, @Nullable RandomPacing pacing, boolean isBursty) {
        this.isBursty = isBursty;
        this.meanIntervalNanos = isBursty ? 4_000_000 : 25_000_000;
        this.pacing = pacing;
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = scheduler.getRandom();
        this.campaigns = cluster.getLedger().getCampaigns();
        this.adminCaller = new AdminCaller(cluster);
        cluster.addObserver(adminCaller);
    }

    AdminCaller getAdminCaller() {
        return adminCaller;
    }

    void createCampaigns() {
        cluster.putCampaigns(IntStream.range(0, random.nextInt(1, MAX_CAMPAIGN_COUNT))
                .mapToObj(this::createCampaign)
                .toList());
    }

    void startTraffic() {
        if (!stopped) {
            continueTraffic(scheduler.pickElement(cluster.listNodes(Role.GATEWAY)));
        }
    }

    /** A burst stays on one gateway. The interval after it keeps the mean close to {@link #meanIntervalNanos}. */
    private void continueTraffic(SimulatedNode gateway) {
        if (stopped) {
            return;
        }
        sendRequest(gateway);
        if (isBursty && random.nextInt(MEAN_BURST_SIZE) > 0) {
            scheduler.scheduleAfter(random.nextLong(MAX_INTERVAL_IN_BURST_NANOS), () -> continueTraffic(gateway));
        } else {
            long maxDelayNanos = 2 * meanIntervalNanos * (isBursty ? MEAN_BURST_SIZE : 1);
            scheduler.scheduleAfter(random.nextLong(maxDelayNanos), this::startTraffic);
        }
    }

    /** Sends a burst across each midnight, when a bid can be dated on one day and funded or reported on the other. */
    void startMidnightBursts() {
        if (pacing != null && !stopped) {
            long delayMillis = pacing.getMillisUntilMidnight();
            scheduler.scheduleAfter(Math.max(0, delayMillis - 20) * 1_000_000, () -> {
                if (!stopped) {
                    sendBurst(Duration.ofMillis(40));
                }
            });
            scheduler.scheduleAfter(delayMillis * 1_000_000, this::startMidnightBursts);
        }
    }

    /** Edits a campaign's schedule. */
    void editPacing() {
        if (pacing != null) {
            adminCaller.putCampaign(pacing.editPacing(campaigns.getCampaign(random.nextInt(campaigns.size()))));
        }
    }

    void setMeanInterval(Duration interval) {
        meanIntervalNanos = interval.toNanos();
    }

    void stopTraffic() {
        stopped = true;
    }

    /** Sends requests at random times within {@code window}, so that a fault finds some at every stage. */
    void sendBurst(Duration window) {
        for (SimulatedNode gateway : cluster.listNodes(Role.GATEWAY)) {
            for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
                scheduler.scheduleAfter(random.nextLong(window.toNanos()), () -> sendRequest(gateway));
            }
        }
    }

    /** Sends so many requests to one gateway that it spends its slices of small budgets, and needs grants. */
    void sendCellBurst(SimulatedNode gateway, Duration window) {
        for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
            scheduler.scheduleAfter(random.nextLong(window.toNanos()), () -> {
                if (!stopped) {
                    sendRequest(gateway);
                }
            });
        }
    }

    /** Pauses, ends, resumes, reprices or adds a campaign, or moves a budget to somewhere near its spend. */
    void editCampaign() {
        int index = random.nextInt(campaigns.size());
        Campaign campaign = campaigns.getCampaign(index);
        long nearSpendMicros = Math.max(1, getSpentMicros(index) + random.nextLong(-2000, 40_000));
        adminCaller.putCampaign(
                switch (random.nextInt(6)) {
                    case 0 -> campaign.withStatus(Campaign.Status.PAUSED);
                    case 1 -> activateUntil(campaign, null);
                    case 2 -> createCampaign(random.nextInt(Math.min(campaigns.size() + 1, MAX_CAMPAIGN_COUNT)));
                    case 3 -> activateUntil(campaign, Instant.ofEpochMilli(1));
                    default -> campaign.withBudgetMicros(nearSpendMicros);
                });
        if (random.nextInt(4) == 0) {
            // This changes nothing if the first call is delayed, and must defeat it all the same.
            adminCaller.putCampaign(campaign);
        }
    }

    /** Gives a campaign an end time that passes within the next seconds. */
    void scheduleEnd() {
        Instant endTime = Instant.ofEpochMilli(scheduler.getEpochMillis() + random.nextLong(3000));
        adminCaller.putCampaign(activateUntil(campaigns.getCampaign(random.nextInt(campaigns.size())), endTime));
    }

    /**
     * Resumes every campaign without a schedule, and lowers each budget that would take long to spend. The wallet refuses a
     * decrease that spend passes during the recall, so 60 prices must usually last for 200 ms. See journal/bursty-seeds.md.
     */
    void limitBudgets() {
        for (int index = 0; index < campaigns.size(); index++) {
            Campaign campaign =
                    activateUntil(campaigns.getCampaign(index), null).withPacing(Pacing.DEFAULT);
            long limitMicros = getSpentMicros(index) + 60 * campaign.maxBidPriceMicros();
            cluster.putCampaigns(List.of(campaign.withBudgetMicros(Math.min(campaign.budgetMicros(), limitMicros))));
        }
    }

    private static Campaign activateUntil(Campaign campaign, @Nullable Instant endTime) {
        return campaign.withStatus(Campaign.Status.ACTIVE).withFlight(null, endTime);
    }

    /**
     * Returns a condition that holds once every zone has started another day, and each paced campaign has then spent a part of
     * its released money, or has none. No edit may help, because it would restart the schedule.
     */
    BooleanSupplier createPacingProgress() {
        long startMillis = cluster.getLedger().getTimeMillis();
        Accounts accounts = campaigns.getAccounts();
        List<Long> spentMicros = new ArrayList<>();
        return () -> {
            if (accounts.getSchedules().getZoneDays().stream().anyMatch(day -> day.startMillis() <= startMillis)) {
                return false;
            }
            while (spentMicros.size() < campaigns.size()) {
                spentMicros.add(getSpentMicros(spentMicros.size()));
            }
            return IntStream.range(0, campaigns.size())
                    .allMatch(index -> !accounts.isPaced(index)
                            || getSpentMicros(index) > spentMicros.get(index)
                            || !campaigns
                                    .getPricing(index)
                                    .isActiveAt(cluster.getLedger().getTimeMillis())
                            || accounts.getReleasedUnspentMicros(index)
                                    < campaigns.getPricing(index).maxPriceMicros());
        };
    }

    boolean areBudgetsSpent() {
        return IntStream.range(0, campaigns.size())
                .allMatch(index -> cluster.getLedger().isChangeBound(index)
                        && campaigns.getAccounts().get(index, Field.BUDGET) - getSpentMicros(index)
                                < campaigns.getDefinition(index).bidPriceMicros());
    }

    private long getSpentMicros(int campaignIndex) {
        return campaigns.getAccounts().get(campaignIndex, Field.SPENT);
    }

    private Campaign createCampaign(int campaignIndex) {
        long priceMicros = random.nextLong(500, 2000);
        long maxPriceMicros = random.nextBoolean() ? priceMicros : random.nextLong(priceMicros, 2 * priceMicros);
        long budgetMicros = scheduler.pickElement(BUDGETS_IN_PRICES) * maxPriceMicros + random.nextLong(priceMicros);
        Campaign campaign = SyntheticMatcher.createCampaign(campaignIndex, budgetMicros, priceMicros, maxPriceMicros);
        return pacing == null || random.nextInt(5) == 0 ? campaign : pacing.paceCampaign(campaign);
    }

    private void sendRequest(SimulatedNode gateway) {
        byte[] body = random.nextInt(100) == 0
                ? SyntheticMatcher.MALFORMED_BODY
                : SyntheticMatcher.createRequest(
                        random.nextInt(),
                        random.nextBoolean() ? 0 : random.nextInt(101),
                        random.nextInt(4) == 0 ? random.nextInt(2, 5) : 1,
                        random.nextInt(10) == 0 ? random.nextInt(1, 15) : 0);
        cluster.sendRequest(gateway, body, new IgnoringCaller());
    }
}
