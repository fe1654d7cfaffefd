package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;

/** The reachability and the delay between nodes. */
public final class Network {
    private record Congestion(SimulatedNode node, long maxDelayNanos) {}

    private final Scheduler scheduler;
    private final Latencies.Distribution latency;
    private final List<BiPredicate<SimulatedNode, SimulatedNode>> partitions = new ArrayList<>();
    private final List<Congestion> congestions = new ArrayList<>();

    private BinaryOperator<SimulatedNode> resolver = (_, target) -> target;

    Network(Scheduler scheduler, Latencies.Distribution latency) {
        this.scheduler = scheduler;
        this.latency = latency;
    }

    /** Drops the packets of each (source, destination) that matches, and returns the action that heals this. */
    public Runnable addPartition(BiPredicate<SimulatedNode, SimulatedNode> isBlocked) {
        partitions.add(isBlocked);
        return () -> partitions.remove(isBlocked);
    }

    /** Separates {@code side} from all other nodes, and returns the action that heals this. */
    public Runnable isolateNodes(List<SimulatedNode> side) {
        return addPartition((source, destination) -> side.contains(source) != side.contains(destination));
    }

    /** Drops the packets between two groups, in both directions, and returns the action that heals this. */
    public Runnable separateNodes(List<SimulatedNode> side, List<SimulatedNode> otherSide) {
        return addPartition((source, destination) -> (side.contains(source) && otherSide.contains(destination))
                || (side.contains(destination) && otherSide.contains(source)));
    }

    /** Adds a random delay to the packets from and to {@code node}, and returns the action that ends this. */
    public Runnable addCongestion(SimulatedNode node, Duration maxDelay) {
        var congestion = new Congestion(node, maxDelay.toNanos());
        congestions.add(congestion);
        return () -> congestions.remove(congestion);
    }

    /** {@code resolver} maps a client and the node whose address it dials to the node that it reaches. */
    public void setResolver(BinaryOperator<SimulatedNode> resolver) {
        this.resolver = resolver;
    }

    SimulatedNode resolveTarget(SimulatedNode client, SimulatedNode target) {
        return resolver.apply(client, target);
    }

    boolean isReachable(SimulatedNode source, SimulatedNode destination) {
        for (BiPredicate<SimulatedNode, SimulatedNode> partition : partitions) {
            if (partition.test(source, destination)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code server} would answer a request from {@code client} now. */
    boolean canCall(SimulatedNode client, SimulatedNode server) {
        return server.isResponsive() && isReachable(client, server) && isReachable(server, client);
    }

    long sampleDelayNanos(SimulatedNode source, SimulatedNode destination) {
        long delayNanos = latency.sampleNanos(scheduler.getRandom());
        if (source.getRole() == Role.WALLET || destination.getRole() == Role.WALLET) {
            delayNanos += source.extraWalletDelayNanos + destination.extraWalletDelayNanos;
        }
        for (Congestion congestion : congestions) {
            if (congestion.node().equals(source) || congestion.node().equals(destination)) {
                delayNanos += scheduler.getRandom().nextLong(congestion.maxDelayNanos());
            }
        }
        return delayNanos;
    }
}
