import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.*;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.simulator.cluster.*;
import com.saltmarsh.simulator.fault.SyntheticMatcher;

/**
 * Counts the offers that one failure of a gateway presumes, and 28 failures in 70 s. The gateway gets 4,000 requests/s, and
 * a 2 USD campaign is always the runner-up. The results are in journal/witnesses.md.
 *
 * <p>Usage: java -cp simulator/target/saltmarsh-simulator.jar:system/target/saltmarsh.jar PresumedSpend.java
 *
 * <p>For release 0.1.0, remove the last argument of ClusterConfig.
 */
static final int SEED_COUNT = 30;

static final long RUNNER_UP_MICROS = 2_000_000;

void main() {
    for (String fault : List.of("kill", "pause", "partition", "inbound-loss")) {
        for (int faultCount : fault.equals("kill") ? List.of(1) : List.of(1, 28)) {
            List<long[]> results = LongStream.rangeClosed(1, SEED_COUNT)
                    .parallel()
                    .mapToObj(seed -> runSeed(seed, fault, faultCount))
                    .toList();
            System.out.printf(
                    "fault=%s count=%d presumed_offers=%.1f runner_up_loss=%.2f%%%n",
                    fault,
                    faultCount,
                    results.stream().mapToLong(result -> result[0]).average().orElseThrow(),
                    results.stream().mapToLong(result -> result[1]).average().orElseThrow() * 100 / RUNNER_UP_MICROS);
        }
    }
}

long[] runSeed(long seed, String fault, int faultCount) {
    var scheduler = new Scheduler(seed);
    var cluster = new SimulatedCluster(scheduler, new ClusterConfig(
            3, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.MEMORY, Duration.ofMillis(10), Timeouts.DEFAULT,
            Latencies.DEFAULT, _ -> new SyntheticMatcher(), false, WitnessPolicy.DEFAULT));
    cluster.putCampaigns(List.of(
            SyntheticMatcher.createCampaign(0, 100_000_000_000L, 2000, 2000),
            SyntheticMatcher.createCampaign(1, RUNNER_UP_MICROS, 1000, 1000)));
    for (int index = 0; index < 3; index++) {
        cluster.addNode(NodeInfo.Role.GATEWAY, "gateway-host-" + index);
    }
    for (int index = 0; index < 9; index++) {
        cluster.addNode(NodeInfo.Role.BIDDER, "bidder-host-" + index);
    }
    scheduler.runFor(Duration.ofSeconds(3));
    SimulatedNode gateway = cluster.listNodes(NodeInfo.Role.GATEWAY).getFirst();
    byte[] body = SyntheticMatcher.createRequest(0b11, 0, 1, 0);
    var ignoringCaller = (Caller) java.lang.reflect.Proxy.newProxyInstance(
            Caller.class.getClassLoader(), new Class<?>[] {Caller.class}, (_, _, _) -> null);
    scheduler.scheduleEvery(Duration.ofNanos(250_000), () -> cluster.sendRequest(gateway, body, ignoringCaller));
    scheduler.runFor(Duration.ofNanos(scheduler.getRandom().nextLong(2_000_000_000L, 2_100_000_000L)));
    Duration downtime = Duration.ofMillis(1200);
    for (int count = 0; count < faultCount; count++) {
        Runnable repair = () -> {};
        switch (fault) {
            case "kill" -> gateway.getProcess().kill();
            case "pause" -> gateway.getProcess().pauseFor(downtime);
            case "partition" -> repair = cluster.getNetwork().isolateNodes(List.of(gateway));
            default -> repair = cluster.getNetwork().addPartition((_, destination) -> destination.equals(gateway));
        }
        scheduler.runFor(downtime);
        repair.run();
        scheduler.runFor(Duration.ofMillis(1300));
    }
    scheduler.runFor(Duration.ofSeconds(3));
    long offerCount = cluster.getLedger().getRecoveredReceipts().stream()
            .filter(recovered -> recovered.kind() == RecoveredReceipt.Kind.PRESUMED)
            .map(recovered -> List.of(recovered.receipt().streamId(), recovered.receipt().sequence()))
            .distinct()
            .count();
    return new long[] {offerCount, cluster.getLedger().getSpendReport(1, scheduler.getEpochMillis()).presumedMicros()};
}
