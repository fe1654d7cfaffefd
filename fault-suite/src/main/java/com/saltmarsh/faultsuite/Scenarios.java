package com.saltmarsh.faultsuite;

import static com.saltmarsh.faultsuite.FaultInjector.excludeNodes;
import static com.saltmarsh.faultsuite.Target.ALL;
import static com.saltmarsh.faultsuite.Target.BIDDER;
import static com.saltmarsh.faultsuite.Target.CELL;
import static com.saltmarsh.faultsuite.Target.FOLLOWER;
import static com.saltmarsh.faultsuite.Target.GATEWAY;
import static com.saltmarsh.faultsuite.Target.GATEWAY_AND_BIDDER;
import static com.saltmarsh.faultsuite.Target.GATEWAY_AND_TWO_BIDDERS;
import static com.saltmarsh.faultsuite.Target.GATEWAY_AND_WITNESS;
import static com.saltmarsh.faultsuite.Target.LEADER;
import static com.saltmarsh.faultsuite.Target.LEADER_AND_BIDDER;
import static com.saltmarsh.faultsuite.Target.LEADER_AND_CELL;
import static com.saltmarsh.faultsuite.Target.LEADER_AND_FOLLOWER;
import static com.saltmarsh.faultsuite.Target.LEADER_AND_GATEWAY;
import static com.saltmarsh.faultsuite.Target.TWO_BIDDERS;
import static com.saltmarsh.faultsuite.Target.TWO_GATEWAYS;
import static com.saltmarsh.faultsuite.TestCluster.waitUntil;

import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.faultsuite.FaultInjector.Direction;
import com.saltmarsh.faultsuite.Scenario.Requirement;
import com.saltmarsh.faultsuite.Scenario.Script;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The scenarios of the suite. */
final class Scenarios {
    /** Longer than every recovery limit, so that a restart cannot be what meets one. */
    private static final Duration DOWNTIME = Duration.ofSeconds(6);

    private static final Duration PAUSE_DURATION = Duration.ofSeconds(20);
    /** Longer than the cell lease. */
    private static final Duration PARTITION_DURATION = Duration.ofSeconds(13);

    private final List<Scenario> scenarios = new ArrayList<>();
    private final Setup setup;

    private Scenarios(Setup setup) {
        this.setup = setup;
    }

    static List<Scenario> listScenarios() {
        var local = new Scenarios(Setup.DEFAULT);
        local.addCommonScenarios();
        local.addRollingRestart();
        Stream.of(FOLLOWER, LEADER_AND_FOLLOWER, LEADER_AND_GATEWAY).forEach(local::addKillAndPause);
        local.addPartition(LEADER_AND_GATEWAY, Direction.BOTH);
        local.addDestruction(LEADER_AND_GATEWAY);
        local.addPartition(LEADER, Direction.OUTBOUND);
        local.addLeaderPartitionFromCells(Direction.INBOUND);
        local.addWalletRollback();
        local.addDiskReplacements(/* hasOldCopy= */ true);
        local.addScenario(
                "fill-gateway-disk",
                Requirement.NAMESPACES,
                RecoveryLimits.GATEWAY,
                55,
                injector -> fillDisk(injector, GATEWAY));
        Stream.of(LEADER, FOLLOWER).forEach(local::addRestartWithDeadReplica);
        local.addScenario("rotate-tokens", Requirement.NONE, RecoveryLimits.ONE_NODE, 18, TokenRotation::rotateTokens);

        var threeGateways = new Scenarios(Setup.THREE_GATEWAYS);
        threeGateways.addKill(TWO_GATEWAYS, 30);
        threeGateways.addPartition(TWO_GATEWAYS, Direction.BOTH);
        threeGateways.addDamageWithDestruction(TWO_GATEWAYS);

        // At least one scenario for each kind of fault, and all that need a bidder with offers of its own.
        var standalone = new Scenarios(Setup.STANDALONE);
        standalone.addBidderScenarios();
        Stream.of(TWO_BIDDERS, LEADER_AND_BIDDER).forEach(standalone::addKillAndPause);
        standalone.addPause(TWO_GATEWAYS);
        standalone.addPartition(BIDDER, Direction.BOTH);
        standalone.addPartition(GATEWAY, Direction.OUTBOUND);
        standalone.addLeaderPartitionFromCells(Direction.OUTBOUND);
        standalone.addLeaderPartitionFromBidders();
        standalone.addDestruction(TWO_GATEWAYS);
        standalone.addDamageWithDestruction(GATEWAY_AND_BIDDER);
        standalone.addDiskReplacements(/* hasOldCopy= */ false);
        standalone.addDiskLossWithPausedBidder();
        standalone.addScenario(
                "fill-leader-disk",
                Requirement.NAMESPACES,
                RecoveryLimits.ONE_NODE,
                // The Raft log is preallocated, so the first write to fail can be a snapshot, 30 s later.
                60,
                injector -> fillDisk(injector, LEADER));
        standalone.addScenario(
                "write-off", Requirement.NONE, RecoveryLimits.AFTER_REPAIR, 45, WriteOff::loseCellAndWriteOff);

        var paced = new Scenarios(Setup.PACED);
        paced.addKill(LEADER_AND_GATEWAY, 30);

        var https = new Scenarios(Setup.HTTPS);
        https.addScenario(
                "rotate-certificates",
                Requirement.NONE,
                RecoveryLimits.ONE_NODE,
                45,
                CertificateScenario::rotateCertificates);
        var nextBuild = new Scenarios(Setup.NEXT_BUILD);
        nextBuild.addScenario(
                "rolling-upgrade", Requirement.NONE, RecoveryLimits.ONE_NODE, 200, RollingUpgrade::upgradeCluster);

        var quorum = new Scenarios(Setup.QUORUM);
        quorum.addCommonScenarios();
        var quorumStandalone = new Scenarios(Setup.QUORUM_STANDALONE);
        quorumStandalone.addBidderScenarios();
        quorumStandalone.addRollingRestart();
        var embedded = new Scenarios(Setup.EMBEDDED);
        embedded.addDestruction(GATEWAY_AND_WITNESS);
        embedded.addPause(GATEWAY_AND_WITNESS);
        embedded.addPartition(GATEWAY_AND_WITNESS, Direction.BOTH);
        embedded.addScenario(
                "kill-and-pause-witnesses",
                Requirement.NONE,
                RecoveryLimits.ONE_NODE,
                30,
                WitnessFaults::killTwoAndPauseOne);
        var followerGrants = new Scenarios(Setup.FOLLOWER_GRANTS);
        followerGrants.addScenario(
                "kill-follower-and-gateway",
                Requirement.NONE,
                RecoveryLimits.SEVERAL_NODES,
                30,
                FollowerGrantFaults::killFollowerAndGateway);
        var noWitness = new Scenarios(Setup.NO_WITNESS);
        noWitness.addKillAndPause(GATEWAY_AND_BIDDER);
        noWitness.addDiskLossWithPausedBidder();
        var twoWitnesses = new Scenarios(Setup.TWO_WITNESSES);
        twoWitnesses.addKillAndPause(GATEWAY_AND_BIDDER);
        twoWitnesses.addKill(GATEWAY_AND_TWO_BIDDERS, 30);
        twoWitnesses.addPartition(GATEWAY_AND_BIDDER, Direction.BOTH);
        twoWitnesses.addKillAndPause(GATEWAY_AND_WITNESS);
        twoWitnesses.addPartition(GATEWAY_AND_WITNESS, Direction.BOTH);
        Stream.of(GATEWAY_AND_BIDDER, GATEWAY_AND_WITNESS).forEach(twoWitnesses::addDestruction);
        var pricer = new Scenarios(Setup.PRICER);
        pricer.addKill(GATEWAY_AND_BIDDER, 30);
        var threeWitnesses = new Scenarios(Setup.THREE_WITNESSES);
        threeWitnesses.addKill(GATEWAY_AND_TWO_BIDDERS, 30);
        var sharedHost = new Scenarios(Setup.SHARED_HOST);
        sharedHost.addScenario(
                "pause-witnesses-and-wipe-host",
                Requirement.NONE,
                RecoveryLimits.AFTER_REPAIR,
                36,
                FloorFaults::pauseWitnessesAndWipeHost);
        var standaloneZones = new Scenarios(Setup.THREE_ZONES_STANDALONE);
        var threeZones = new Scenarios(Setup.THREE_ZONES);
        standaloneZones.addScenario(
                "destroy-zone", Requirement.NONE, RecoveryLimits.SEVERAL_NODES, 24, FloorFaults::destroyZone);
        threeZones.addScenario(
                "pause-bidders-and-destroy-zone",
                Requirement.NONE,
                RecoveryLimits.AFTER_REPAIR,
                30,
                FloorFaults::pauseBiddersAndDestroyZone);
        threeZones.addScenario(
                "partition-stores-and-destroy-zone",
                Requirement.NAMESPACES,
                RecoveryLimits.AFTER_REPAIR,
                36,
                FloorFaults::partitionStoresAndDestroyZone);
        return Stream.of(
                        local,
                        threeGateways,
                        standalone,
                        paced,
                        https,
                        nextBuild,
                        embedded,
                        followerGrants,
                        quorum,
                        quorumStandalone,
                        noWitness,
                        twoWitnesses,
                        pricer,
                        threeWitnesses,
                        sharedHost,
                        threeZones,
                        standaloneZones)
                .flatMap(group -> group.scenarios.stream())
                .toList();
    }

    private void addBidderScenarios() {
        Stream.of(BIDDER, GATEWAY_AND_BIDDER).forEach(this::addKillAndPause);
    }

    private void addCommonScenarios() {
        Stream.of(GATEWAY, LEADER).forEach(this::addKillAndPause);
        addKill(ALL, 42);
        Stream.of(GATEWAY, LEADER, CELL, LEADER_AND_CELL).forEach(target -> addPartition(target, Direction.BOTH));
        Stream.of(GATEWAY, LEADER).forEach(target -> addPartition(target, Direction.INBOUND));
        addLeaderPartitionFromCells(Direction.BOTH);
    }

    private void addRollingRestart() {
        addScenario("rolling-restart", Requirement.NONE, RecoveryLimits.ONE_NODE, 120, injector -> {
            for (Node node : injector.selectNodes(ALL)) {
                injector.restartGracefully(node);
            }
        });
    }

    private void addKillAndPause(Target target) {
        addKill(target, 30);
        addPause(target);
    }

    private void addPause(Target target) {
        addScenario("pause-" + target.getLabel(), Requirement.NONE, target.getLimits(setup), 38, injector -> {
            injector.pauseNodes(injector.selectNodes(target));
            Thread.sleep(PAUSE_DURATION);
            injector.resumeNodes(injector.selectNodes(target));
        });
    }

    private void addKill(Target target, int durationSeconds) {
        addScenario(
                "kill-" + target.getLabel(), Requirement.NONE, target.getLimits(setup), durationSeconds, injector -> {
                    injector.killNodes(injector.selectNodes(target));
                    Thread.sleep(DOWNTIME);
                    injector.restartNodes(injector.selectNodes(target));
                });
    }

    /** The nodes never return, so the final export and reconciliation must do without them. */
    private void addDestruction(Target target) {
        addScenario(
                "destroy-" + target.getLabel(),
                Requirement.NONE,
                target.getLimits(setup),
                24,
                injector -> injector.destroyNodes(injector.selectNodes(target)));
    }

    /** The first gateway of {@code target} returns with a damaged log, and the other node is destroyed. */
    private void addDamageWithDestruction(Target target) {
        addScenario(
                "damage-and-destroy-" + target.getLabel(), Requirement.NONE, target.getLimits(setup), 28, injector -> {
                    List<Node> gateways = injector.selectNodes(GATEWAY);
                    injector.killNodes(injector.selectNodes(target));
                    injector.replaceDataDirectory(
                            excludeNodes(injector.selectNodes(target), gateways).getFirst(), null);
                    injector.damageOpenSegments(gateways.getFirst());
                    injector.restartNodes(gateways);
                });
    }

    private void addPartition(Target target, Direction direction) {
        addScenario(
                "partition-" + target.getLabel() + formatSuffix(direction),
                Requirement.NAMESPACES,
                target.getLimits(setup),
                31,
                injector -> {
                    List<Node> nodes = injector.selectNodes(target);
                    injector.partitionNodes(
                            nodes, excludeNodes(injector.selectNodes(ALL), nodes), direction, PARTITION_DURATION);
                });
    }

    /** The leader keeps its followers, so Raft alone would not replace it. */
    private void addLeaderPartitionFromCells(Direction direction) {
        addScenario(
                "partition-leader-from-cells" + formatSuffix(direction),
                Requirement.NAMESPACES,
                RecoveryLimits.ONE_NODE,
                31,
                injector -> injector.partitionNodes(
                        injector.selectNodes(LEADER),
                        excludeNodes(injector.selectNodes(ALL), injector.cluster.getNodes(NodeRole.WALLET)),
                        direction,
                        PARTITION_DURATION));
    }

    private void addLeaderPartitionFromBidders() {
        addScenario(
                "partition-leader-from-bidders",
                Requirement.NAMESPACES,
                RecoveryLimits.ONE_NODE,
                31,
                injector -> injector.partitionNodes(
                        injector.selectNodes(LEADER),
                        injector.cluster.getNodes(NodeRole.BIDDER),
                        Direction.BOTH,
                        PARTITION_DURATION));
    }

    private static String formatSuffix(Direction direction) {
        return direction == Direction.BOTH ? "" : "-" + direction.name().toLowerCase(Locale.ROOT);
    }

    /** The third replica never returns, so only the restarted one can restore the quorum. */
    private void addRestartWithDeadReplica(Target target) {
        addScenario(
                "kill-" + target.getLabel() + "-with-dead-replica",
                Requirement.NONE,
                RecoveryLimits.AFTER_REPAIR,
                30,
                injector -> {
                    injector.killNodes(excludeNodes(
                            injector.cluster.getNodes(NodeRole.WALLET), injector.selectNodes(LEADER_AND_FOLLOWER)));
                    Thread.sleep(Duration.ofSeconds(3));
                    Node node = injector.selectNodes(target).getFirst();
                    injector.killNodes(List.of(node));
                    injector.restartNodes(List.of(node));
                    waitUntil(node.name() + " is ready", () -> injector.cluster.isReady(node));
                });
    }

    private void addWalletRollback() {
        addScenario("roll-back-wallet", Requirement.NONE, RecoveryLimits.AFTER_REPAIR, 42, injector -> {
            Node follower = injector.selectNodes(FOLLOWER).getFirst();
            Path copy = injector.copyDataDirectory(follower);
            loseFollowerCommits(injector, _ -> injector.rollBackRaftStorage(follower, copy));
        });
    }

    private void addDiskReplacements(boolean hasOldCopy) {
        String prefix = hasOldCopy ? "restore-" : "wipe-";
        addScenario(
                prefix + "wallet",
                Requirement.NONE,
                RecoveryLimits.AFTER_REPAIR,
                42,
                injector -> replaceWalletDisk(injector, hasOldCopy));
        addScenario(
                prefix + "gateway",
                Requirement.NONE,
                RecoveryLimits.GATEWAY,
                28,
                injector -> replaceGatewayDisk(injector, hasOldCopy, List.of()));
    }

    private void addDiskLossWithPausedBidder() {
        for (boolean hasOldCopy : List.of(false, true)) {
            addScenario(
                    (hasOldCopy ? "restore-" : "wipe-") + "gateway-and-pause-bidder",
                    Requirement.NONE,
                    GATEWAY_AND_BIDDER.getLimits(setup),
                    42,
                    injector -> {
                        replaceGatewayDisk(injector, hasOldCopy, injector.selectNodes(BIDDER));
                        Thread.sleep(PARTITION_DURATION);
                        injector.resumeNodes(injector.selectNodes(BIDDER));
                    });
        }
    }

    private static void replaceWalletDisk(FaultInjector injector, boolean hasOldCopy) throws Exception {
        Node follower = injector.selectNodes(FOLLOWER).getFirst();
        Path copy = hasOldCopy ? injector.copyDataDirectory(follower) : null;
        loseFollowerCommits(injector, _ -> injector.replaceDataDirectory(follower, copy));
    }

    /**
     * One follower misses some commits, and the other loses them with its disk. If these two elected a leader before the
     * old one returns, reported spend would decrease.
     */
    private static void loseFollowerCommits(FaultInjector injector, Script diskFault) throws Exception {
        List<Node> quorum = injector.selectNodes(LEADER_AND_FOLLOWER);
        Node follower = injector.selectNodes(FOLLOWER).getFirst();
        Node laggingFollower =
                excludeNodes(injector.cluster.getNodes(NodeRole.WALLET), quorum).getFirst();
        injector.killNodes(List.of(laggingFollower));
        Thread.sleep(Duration.ofSeconds(3));
        injector.killNodes(quorum);
        diskFault.injectFaults(injector);
        injector.restartNodes(List.of(follower, laggingFollower));
        Thread.sleep(Duration.ofSeconds(5));
        injector.restartNodes(injector.selectNodes(LEADER));
    }

    /** The new disk lacks recent receipts, so it must not close the streams of {@code pausedBidders}. */
    private static void replaceGatewayDisk(FaultInjector injector, boolean hasOldCopy, List<Node> pausedBidders)
            throws Exception {
        Node gateway = injector.selectNodes(GATEWAY).getFirst();
        Path copy = hasOldCopy ? injector.copyDataDirectory(gateway) : null;
        Thread.sleep(Duration.ofMillis(200));
        if (!pausedBidders.isEmpty()) {
            injector.pauseNodes(pausedBidders);
        }
        injector.killNodes(List.of(gateway));
        injector.replaceDataDirectory(gateway, copy);
        injector.restartNodes(List.of(gateway));
    }

    /** A node notices a full disk only once it has used up its preallocated files. */
    private static void fillDisk(FaultInjector injector, Target target) throws Exception {
        Node node = injector.selectNodes(target).getFirst();
        Path filler = injector.fillDisk(node);
        waitUntil(node.name() + " is not ready", () -> !injector.cluster.isReady(node));
        Thread.sleep(DOWNTIME);
        injector.cluster.getProcess(node).destroyForcibly().waitFor();
        Files.delete(filler);
        injector.restartNodes(List.of(node));
    }

    private void addScenario(
            String name, Requirement requirement, RecoveryLimits limits, int durationSeconds, Script script) {
        scenarios.add(new Scenario(setup.namePrefix + name, setup, requirement, limits, durationSeconds, script));
    }
}
