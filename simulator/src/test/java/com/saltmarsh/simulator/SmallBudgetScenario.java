package com.saltmarsh.simulator;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Latencies.Distribution;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Spends a random cascade of small budgets through a random subset of the gateways, with a deadline of 100 ms. */
final class SmallBudgetScenario {
    final SimulatedCluster cluster;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    /** In descending order of price. */
    private final List<Campaign> campaigns = new ArrayList<>();

    private final List<Exchange> exchanges = new ArrayList<>();
    private final int busyGatewayCount;
    private final int rate;
    private final boolean hasFloors;
    private final String description;
    private int requestCount = 10;

    SmallBudgetScenario(long seed) {
        scheduler = new Scheduler(seed);
        random = scheduler.getRandom();
        Durability durability = scheduler.pickElement(List.of(Durability.values()));
        GrantMode grantMode = scheduler.pickElement(List.of(GrantMode.values()));
        var latencies = new Latencies(
                Distribution.createUniform(50, 1000),
                Distribution.createUniform(200, 3000),
                Distribution.createUniform(2000, 10_000),
                Distribution.createUniform(5, 100));
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterConfig(
                        3,
                        durability,
                        grantMode,
                        Duration.ofMillis(100),
                        Timeouts.DEFAULT,
                        latencies,
                        _ -> new SyntheticMatcher(),
                        true));
        cluster.addObserver(new MoneyChecker(cluster));
        int gatewayCount = random.nextInt(2, 9);
        for (int index = 0; index < gatewayCount; index++) {
            cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        busyGatewayCount = random.nextInt(1, gatewayCount + 1);
        rate = scheduler.pickElement(List.of(20, 100, 500, 2000, 10_000));
        hasFloors = random.nextBoolean();
        int maxBidCount = scheduler.pickElement(List.of(4, 20, 60, 300));
        for (int remaining = random.nextInt(1, 7); remaining > 0; remaining--) {
            int bidCount = random.nextInt(1, maxBidCount + 1);
            addCampaign(bidCount);
            requestCount += bidCount * (hasFloors ? 2 : 1);
        }
        if (random.nextBoolean()) {
            addCampaign(1_000_000);
        }
        description = "seed=%d %s %s gateways=%d/%d rate=%d hasFloors=%b budgetsMicros=%s"
                .formatted(
                        seed,
                        durability,
                        grantMode,
                        busyGatewayCount,
                        gatewayCount,
                        rate,
                        hasFloors,
                        campaigns.stream().map(Campaign::budgetMicros).toList());
    }

    private void addCampaign(int bidCount) {
        long priceMicros = 2000 - 100L * campaigns.size();
        long maxPriceMicros = priceMicros * (hasFloors ? 10 : 1);
        campaigns.add(SyntheticMatcher.createCampaign(
                campaigns.size(),
                bidCount * maxPriceMicros + random.nextLong(priceMicros),
                priceMicros,
                maxPriceMicros));
    }

    /** Sends the traffic, and describes each linearized miss, also of campaigns with under 100 impressions. */
    List<String> findMisses() {
        scheduler.runFor(Duration.ofSeconds(3));
        cluster.putCampaigns(campaigns);
        scheduler.runFor(Duration.ofSeconds(1));
        List<SimulatedNode> gateways = cluster.listNodes(Role.GATEWAY);
        for (int index = 0; index < requestCount; index++) {
            var exchange = new Exchange();
            exchanges.add(exchange);
            cluster.sendRequest(
                    gateways.reversed().get(random.nextInt(busyGatewayCount)),
                    SyntheticMatcher.createRequest(-1, exchange.pricePercent, 1, 0),
                    exchange);
            scheduler.runFor(Duration.ofNanos(random.nextLong(2_000_000_000L / rate)));
        }
        scheduler.runFor(Duration.ofMillis(200));
        List<String> misses = new ArrayList<>();
        exchanges.forEach(exchange -> campaigns.forEach(campaign -> checkExchange(exchange, campaign, misses)));
        return misses;
    }

    private void checkExchange(Exchange exchange, Campaign campaign, List<String> misses) {
        long priceMicros = campaign.bidPriceMicros()
                + (campaign.maxBidPriceMicros() - campaign.bidPriceMicros()) * exchange.pricePercent / 100;
        if (priceMicros <= exchange.spentMicros) {
            return;
        }
        long remainingMicros = campaign.budgetMicros();
        for (Exchange other : exchanges) {
            if (other.sentNanos <= exchange.receivedNanos && other.result.equals(campaign.id())) {
                remainingMicros -= other.spentMicros;
            }
        }
        if (remainingMicros >= Math.max(priceMicros, campaign.budgetMicros() / 20)) {
            misses.add("%s had remainingMicros=%d for priceMicros=%d, from %d to %d ms: result=%s"
                    .formatted(
                            campaign.id(),
                            remainingMicros,
                            priceMicros,
                            exchange.sentNanos / 1_000_000,
                            exchange.receivedNanos / 1_000_000,
                            exchange.result));
        }
    }

    @Override
    public String toString() {
        return description;
    }

    private final class Exchange implements Caller {
        final int pricePercent = hasFloors ? random.nextInt(101) : 0;
        final long sentNanos = scheduler.getNanos();
        long receivedNanos;
        long spentMicros;
        /** The winner's id, or the reason for no bid. */
        String result = "";

        @Override
        public void sendBids(String requestId, List<Bid> bids) {
            spentMicros = bids.getFirst().receipt().priceMicros();
            recordResult(bids.getFirst().campaign().definition().id());
        }

        @Override
        public void sendNoBid(NoBidReason reason) {
            recordResult(reason.getHeaderValue());
        }

        @Override
        public void sendRejection(String error) {
            recordResult(error);
        }

        private void recordResult(String newResult) {
            result = newResult;
            receivedNanos = scheduler.getNanos();
        }
    }
}
