package com.saltmarsh.simulator.slice;

import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Latencies.Distribution;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** How the delays of a {@link SliceSimulation} vary around their configured values. */
enum NetworkProfile {
    /** No jitter, sync time, witnesses or CPU time, so responses keep the order in which they were funded. */
    CONSTANT,
    /** Every delay varies by 10%. */
    UNIFORM,
    /** As {@link #UNIFORM}, but every eighth gateway is so far from the wallet that grants barely fit the deadline. */
    DISTANT,
    /** Fitted to shared virtual machines behind user-space tunnels: processes stall, and the leader's packets queue. */
    TUNNELED,
    /** As {@link #DISTANT}, with a long tail on every delay, and a third of the packet rate of {@link #TUNNELED}. */
    CONGESTED,
    /** Every delay has a long tail, and each process and disk stalls at random, as on a busy virtual machine. */
    STALLING,
    /** As {@link #STALLING}, but no stall exceeds 7 ms, as on a quiet host. */
    SHORT_STALLS,

    /** Ten times a second, all disks stall together, and some processes stall meanwhile, as on one busy host. */
    SHARED_HOST;

    private static final long SYNC_MICROS = 500;
    private static final int GATEWAYS_PER_DISTANT_GATEWAY = 8;
    private static final Duration DISTANT_EXTRA_DELAY = Duration.ofMillis(2);
    /** For both directions and Raft together. */
    private static final int TUNNELED_PACKETS_PER_SECOND = 26_000;
    /** 8,000 at full size, of protocol messages only. */
    private static final int CONGESTED_PACKETS_PER_CELL_SECOND = 250;

    private static final double STALL_PROBABILITY = 0.01;

    // Pareto-distributed stalls: about 40 a minute exceed 7 ms, and 2.5 exceed 40 ms. See journal/stalls.md.
    private static final long MEAN_STALL_INTERVAL_NANOS = 200_000_000;
    private static final long MIN_STALL_NANOS = 2_000_000;
    private static final double MAX_STALL_NANOS = 100_000_000;
    private static final double MAX_SHORT_STALL_NANOS = 7_000_000;
    private static final double STALL_SHAPE = 1.6;

    private static final long MEAN_HOST_STALL_INTERVAL_NANOS = 100_000_000;
    private static final long MAX_HOST_STALL_NANOS = 10_000_000;
    private static final long MAX_HOST_PAUSE_NANOS = 4_000_000;
    private static final double HOST_PAUSE_PROBABILITY = 0.3;

    Latencies createLatencies(long roundTripMicros, long commitMicros) {
        return new Latencies(
                createDistribution(roundTripMicros / 2),
                createDistribution(this == CONSTANT ? 0 : SYNC_MICROS),
                createDistribution(commitMicros),
                this == CONSTANT ? _ -> 0 : Latencies.DEFAULT.iteration());
    }

    void configureWallet(SimulatedNode wallet, int cellCount) {
        if (this == TUNNELED) {
            wallet.limitPacketRate(TUNNELED_PACKETS_PER_SECOND, /* followerCount= */ 2);
        } else if (this == CONGESTED) {
            wallet.limitMessageRate(CONGESTED_PACKETS_PER_CELL_SECOND * cellCount);
        }
    }

    void configureGateway(SimulatedNode gateway, int gatewayIndex) {
        if ((this == DISTANT || this == CONGESTED) && gatewayIndex % GATEWAYS_PER_DISTANT_GATEWAY == 0) {
            gateway.setExtraWalletDelay(DISTANT_EXTRA_DELAY);
        }
    }

    /** {@code random} is not the scheduler's, so that two versions of the protocol get the same stalls. */
    void scheduleStalls(SimulatedNode node, Scheduler scheduler, RandomGenerator random, LongConsumer pauseProcess) {
        if (this == STALLING || this == SHORT_STALLS || this == TUNNELED) {
            scheduleNextStall(node, scheduler, random, pauseProcess);
        }
        if (this == STALLING || this == SHORT_STALLS) {
            scheduleNextStall(
                    node, scheduler, random, nanos -> node.getDisk().stallUntil(scheduler.getNanos() + nanos));
        }
    }

    void scheduleHostStalls(List<SimulatedNode> nodes, Scheduler scheduler, RandomGenerator random) {
        if (this != SHARED_HOST) {
            return;
        }
        scheduler.scheduleAfter((long) (MEAN_HOST_STALL_INTERVAL_NANOS * random.nextExponential()), () -> {
            long endNanos = scheduler.getNanos() + random.nextLong(MIN_STALL_NANOS, MAX_HOST_STALL_NANOS);
            for (SimulatedNode node : nodes) {
                node.getDisk().stallUntil(endNanos);
                Duration pause = Duration.ofNanos(random.nextLong(MAX_HOST_PAUSE_NANOS));
                if (random.nextDouble() < HOST_PAUSE_PROBABILITY) {
                    scheduler.scheduleAfter(random.nextLong(MAX_HOST_STALL_NANOS), () -> {
                        if (node.isUp()) {
                            node.getProcess().pauseFor(pause);
                        }
                    });
                }
            }
            scheduleHostStalls(nodes, scheduler, random);
        });
    }

    private void scheduleNextStall(
            SimulatedNode node, Scheduler scheduler, RandomGenerator random, LongConsumer stall) {
        scheduler.scheduleAfter((long) (MEAN_STALL_INTERVAL_NANOS * random.nextExponential()), () -> {
            if (node.isUp()) {
                stall.accept((long) Math.min(
                        this == SHORT_STALLS ? MAX_SHORT_STALL_NANOS : MAX_STALL_NANOS,
                        MIN_STALL_NANOS * StrictMath.exp(random.nextExponential() / STALL_SHAPE)));
                scheduleNextStall(node, scheduler, random, stall);
            }
        });
    }

    private Distribution createDistribution(long micros) {
        return switch (this) {
            case CONSTANT -> _ -> micros * 1000;
            case UNIFORM, DISTANT -> Distribution.createUniform(micros * 9 / 10, micros * 11 / 10);
            case TUNNELED -> random -> (long) (micros * 500 * (1 + random.nextExponential()));
            case CONGESTED, STALLING, SHORT_STALLS, SHARED_HOST ->
                random -> {
                    double tailScale = random.nextDouble() < STALL_PROBABILITY ? 2 : 0.25;
                    return (long) (micros * 1000 * (1 + tailScale * random.nextExponential()));
                };
        };
    }
}
