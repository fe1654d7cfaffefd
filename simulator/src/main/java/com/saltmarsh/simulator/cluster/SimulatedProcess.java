package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a node, with an event loop like the real one: it handles a batch of inputs, polls, and only then
 * flushes its outputs. It can be paused or killed between any two of these steps, and in the middle of the flush.
 */
public abstract sealed class SimulatedProcess permits WalletProcess, GatewayProcess, BidderProcess {
    private static final long REDIAL_DELAY_NANOS = 200_000_000;

    /** Outputs with the same {@code channel} leave in order. */
    private record Output(Object channel, Runnable action) {}

    final SimulatedCluster cluster;
    final Scheduler scheduler;
    final SimulatedNode node;
    final NodeInfo info;
    final SimulatedClock clock;
    final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    long pauseEndNanos;

    private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
    private final ArrayDeque<Output> outputs = new ArrayDeque<>();
    private long busyEndNanos;
    private long wakeNanos = Long.MAX_VALUE;
    private final ArrayDeque<Long> timerNanos = new ArrayDeque<>();
    private @Nullable Runnable flushInterruption;
    private boolean draining;

    SimulatedProcess(SimulatedCluster cluster, SimulatedNode node) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.node = node;
        this.info = node.createInfo(scheduler.getRandom().nextLong());
        this.clock = new SimulatedClock(scheduler, node);
    }

    abstract ProtocolNode getProtocol();

    abstract boolean isDrained();

    public abstract boolean isReady();

    public SimulatedNode getNode() {
        return node;
    }

    public NodeInfo getInfo() {
        return info;
    }

    public SimulatedClock getClock() {
        return clock;
    }

    public List<SimulatedConnection> listConnections() {
        return List.copyOf(connections);
    }

    public boolean isAlive() {
        return equals(node.process);
    }

    public boolean isPaused() {
        return scheduler.getNanos() < pauseEndNanos;
    }

    public boolean isDraining() {
        return draining;
    }

    /** A gateway or bidder that is warming up takes part in recovery, but takes no stream. */
    public void setWarmingUp(boolean warmingUp) {}

    /** Starts a graceful shutdown. The process exits by itself when it is drained. */
    public void startDrain() {
        draining = true;
        cluster.observers.forEach(observer -> observer.onDrainStart(this));
    }

    public void pauseFor(Duration duration) {
        pauseEndNanos = Math.max(pauseEndNanos, scheduler.getNanos() + duration.toNanos());
        if (scheduler.getRandom().nextBoolean()) {
            submitInput(() -> getProtocol().poll()); // After the pause, timers run before the sockets are read.
        }
    }

    /** Runs {@code fault} during the next flush, when the outputs of only some channels have left. */
    public void interruptNextFlush(Runnable fault) {
        flushInterruption = fault;
    }

    /** Ends the process as SIGKILL does: its peers see their connections close. */
    public void kill() {
        exit(false, true);
    }

    /** Ends the process without a signal to its peers. */
    public void cutPower() {
        exit(false, false);
    }

    void start() {
        cluster.listNodes(Role.WALLET).forEach(this::dialNode);
        submitInput(() -> {});
    }

    void exit(boolean drained, boolean closesConnections) {
        if (isAlive()) {
            node.process = null;
            listConnections().forEach(connection -> connection.abandon(closesConnections));
            cluster.observers.forEach(observer -> observer.onExit(this, drained));
        }
    }

    Connection dialNode(SimulatedNode target) {
        return SimulatedConnection.dial(this, cluster.getNetwork().resolveTarget(node, target));
    }

    void onAccepted(SimulatedConnection connection) {}

    void onClosed(SimulatedConnection connection) {
        getProtocol().onClosed(connection);
        SimulatedNode target = connection.getRemoteNode();
        if (target.getRole() == Role.WALLET && connection.isClient) {
            scheduler.scheduleAfter(REDIAL_DELAY_NANOS, () -> submitInput(() -> dialNode(target)));
        }
    }

    void publishEvent(Event event, String detail) {
        cluster.observers.forEach(observer -> observer.onEvent(this, event, detail));
    }

    /** Runs {@code input} on the event loop, unless the process ends first. */
    void submitInput(Runnable input) {
        if (isAlive()) {
            inputs.add(input);
            runIteration();
        }
    }

    void queueOutput(Object channel, Runnable action) {
        outputs.add(new Output(channel, action));
    }

    private void runIteration() {
        long nowNanos = scheduler.getNanos();
        if (nowNanos < Math.max(busyEndNanos, pauseEndNanos)) {
            scheduleWake(Math.max(busyEndNanos, pauseEndNanos));
            return;
        }
        busyEndNanos =
                nowNanos + 1 + cluster.getConfig().latencies().iteration().sampleNanos(scheduler.getRandom());
        while (!inputs.isEmpty()) {
            inputs.remove().run();
        }
        scheduleWake(Math.max(busyEndNanos, nowNanos + getProtocol().poll()));
        if (flushInterruption != null && !outputs.isEmpty()) {
            flushPartially(flushInterruption);
            return;
        }
        while (!outputs.isEmpty()) {
            outputs.remove().action().run();
        }
        if (draining && isDrained()) {
            exit(true, true);
        }
    }

    private void flushPartially(Runnable fault) {
        flushInterruption = null;
        Map<Object, Boolean> flushedChannels = new HashMap<>();
        for (int remaining = outputs.size(); remaining > 0; remaining--) {
            Output output = outputs.remove();
            if (flushedChannels.computeIfAbsent(
                    output.channel(), _ -> scheduler.getRandom().nextBoolean())) {
                output.action().run();
            } else {
                outputs.add(output);
            }
        }
        fault.run();
    }

    /** Timers cannot be cancelled, so a new one is set only if it precedes all that are pending. */
    private void scheduleWake(long timeNanos) {
        wakeNanos = timeNanos;
        if (timerNanos.isEmpty() || timeNanos < timerNanos.getFirst()) {
            timerNanos.addFirst(timeNanos);
            scheduler.scheduleAfter(timeNanos - scheduler.getNanos(), this::onTimer);
        }
    }

    private void onTimer() {
        timerNanos.removeFirst();
        if (scheduler.getNanos() < wakeNanos) {
            scheduleWake(wakeNanos);
        } else if (isAlive()) {
            runIteration();
        }
    }
}
