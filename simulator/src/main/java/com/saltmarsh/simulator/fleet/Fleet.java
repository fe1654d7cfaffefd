package com.saltmarsh.simulator.fleet;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.fault.IgnoringCaller;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A settled cluster of the published full size, with one campaign and steady traffic to each gateway. */
public final class Fleet {
    public static final int FULL_GATEWAY_COUNT = 32;
    private static final int WALLET_COUNT = 5;
    private static final int BIDDERS_PER_HOST = 8;
    private static final double BIDDERS_PER_GATEWAY = 12.5;
    private static final long PRICE_MICROS = 1000;
    private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final Map<SimulatedNode, Long> lastBidNanos = new HashMap<>();

    public Fleet(long seed, int gatewayCount, WitnessPolicy witnesses) {
        scheduler = new Scheduler(seed);
        cluster = new SimulatedCluster(
                scheduler,
                new ClusterConfig(
                        WALLET_COUNT,
                        Durability.LOCAL,
                        GrantMode.MEMORY,
                        Duration.ofMillis(10),
                        Timeouts.DEFAULT,
                        Latencies.DEFAULT,
                        _ -> new SyntheticMatcher(),
                        false,
                        witnesses));
        cluster.addObserver(new MoneyChecker(cluster));
        cluster.putCampaigns(
                List.of(SyntheticMatcher.createCampaign(0, 1_000_000_000 * PRICE_MICROS, PRICE_MICROS, PRICE_MICROS)));
        for (int index = 0; index < gatewayCount; index++) {
            cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
        }
        scheduler.runFor(Duration.ofMillis(200));
        for (int index = 0; index < gatewayCount * BIDDERS_PER_GATEWAY; index++) {
            String hostId = "bidder-host-" + index / BIDDERS_PER_HOST;
            scheduler.scheduleAfter(
                    scheduler.getRandom().nextLong(1_000_000_000), () -> cluster.addNode(Role.BIDDER, hostId));
        }
        long lastId;
        do {
            lastId = cluster.getLedger().getLeaseTable().getLastId();
            scheduler.runFor(SETTLE_TIME);
        } while (lastId != cluster.getLedger().getLeaseTable().getLastId());
    }

    /** Cuts a random tenth of the machines off from the rest, and returns whether money is in doubt 5 s later. */
    public boolean partitionTenth() {
        startTraffic(Duration.ofMillis(100));
        Map<String, List<SimulatedNode>> byHost = cluster.listNodes().stream()
                .collect(Collectors.groupingBy(
                        node -> node.getProcess().getInfo().hostId(), TreeMap::new, Collectors.toList()));
        cluster.getNetwork()
                .isolateNodes(selectRandomShare(byHost.values(), 0.1).stream()
                        .flatMap(List::stream)
                        .toList());
        scheduler.runFor(Duration.ofSeconds(5));
        long nowMillis = scheduler.getEpochMillis();
        SpendReport report = cluster.getLedger().getSpendReport(0, nowMillis);
        // A leader on the small side fences nothing yet, so staleness counts too.
        return report.inDoubtMicros() > 0 || report.isStale(nowMillis);
    }

    /** Fails a quarter of the bidders, and returns the longest time without a bid in any cell that keeps a bidder. */
    public Duration failQuarter(Consumer<SimulatedProcess> fault, boolean failsWholeHosts) {
        startTraffic(Duration.ofMillis(2));
        Map<String, List<SimulatedNode>> units = cluster.listNodes(Role.BIDDER).stream()
                .collect(Collectors.groupingBy(
                        node -> failsWholeHosts ? node.getProcess().getInfo().hostId() : node.getName(),
                        TreeMap::new,
                        Collectors.toList()));
        List<SimulatedNode> failed = selectRandomShare(units.values(), 0.25).stream()
                .flatMap(List::stream)
                .toList();
        List<SimulatedNode> gateways = cluster.getLedger().getLeaseTable().getLeases().stream()
                .filter(lease -> lease.getStreams().stream()
                        .anyMatch(stream -> !failed.contains(
                                cluster.getNode(stream.getBidder().name()))))
                .map(lease -> cluster.getNode(lease.getTerms().gateway().name()))
                .toList();
        failed.forEach(node -> fault.accept(node.getProcess()));
        long longestNanos = 0;
        for (int millis = 0; millis < 1500; millis++) {
            scheduler.runFor(Duration.ofMillis(1));
            for (SimulatedNode gateway : gateways) {
                longestNanos = Math.max(longestNanos, scheduler.getNanos() - lastBidNanos.getOrDefault(gateway, 0L));
            }
        }
        return Duration.ofNanos(longestNanos);
    }

    private void startTraffic(Duration interval) {
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBid(GatewayProcess gateway, Caller.Bid bid) {
                lastBidNanos.put(gateway.getNode(), scheduler.getNanos());
            }
        });
        byte[] body = SyntheticMatcher.createRequest(1, 0, 1, 0);
        scheduler.scheduleEvery(
                interval,
                () -> cluster.listNodes(Role.GATEWAY)
                        .forEach(gateway -> cluster.sendRequest(gateway, body, new IgnoringCaller())));
        scheduler.runFor(Duration.ofMillis(scheduler.getRandom().nextLong(200, 300)));
    }

    private <T> List<T> selectRandomShare(Collection<T> elements, double share) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, scheduler.getRandom());
        return shuffled.subList(0, (int) Math.round(share * shuffled.size()));
    }
}
