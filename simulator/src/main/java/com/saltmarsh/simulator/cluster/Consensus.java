package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandCodec;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.raft.RaftConfig;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What Raft guarantees, without its messages: one committed log, and a leader that commits only with a majority. An
 * election keeps a random prefix of the uncommitted entries, and the deposed leader learns of it late.
 */
public final class Consensus {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);
    private static final long MIN_ELECTION_TIMEOUT_NANOS = 400_000_000;
    private static final long MAX_STEP_DOWN_DELAY_NANOS = 3_000_000_000L;

    record Entry(long term, Command command) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final List<Entry> committed = new ArrayList<>();
    private final ArrayDeque<Entry> uncommitted = new ArrayDeque<>();
    final Ledger ledger = new Ledger(LedgerSnapshot.createEmpty());

    /** How many of the uncommitted entries may have reached a follower. */
    private int replicatedCount;

    private @Nullable WalletProcess leader;
    private long term;
    private long electionNanos;
    private long leaderStartNanos;

    Consensus(SimulatedCluster cluster, Scheduler scheduler) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        scheduler.scheduleEvery(HEARTBEAT_INTERVAL, this::runHeartbeat);
    }

    /** Returns the node that won the latest election, which may have failed since. */
    public SimulatedNode getLeaderNode() {
        return Objects.requireNonNull(leader).node;
    }

    boolean isLeader(SimulatedNode node) {
        return leader != null && leader.equals(node.process);
    }

    /** Proposes a command once. It is lost if the leader fails before the commit. */
    public void proposeCommand(AdminCommand command) {
        if (leader != null && leader.node.isResponsive()) {
            appendCommand(term, command);
        }
    }

    /** Starts a new term now, if any replica has a majority. */
    public void electLeader() {
        electLeader(cluster.listNodes(Role.WALLET));
    }

    public long getTerm() {
        return term;
    }

    /** Returns the current term if {@code node} is a follower in contact with the leader, and otherwise 0. */
    long getFollowedTerm(SimulatedNode node) {
        return leader != null
                        && leader.isAlive()
                        && !isLeader(node)
                        && cluster.getNetwork().canCall(node, leader.node)
                ? term
                : 0;
    }

    void requestLeadership(SimulatedNode follower, long followedTerm) {
        if (getFollowedTerm(follower) == followedTerm
                && scheduler.getNanos() - leaderStartNanos >= RaftConfig.MIN_LEADERSHIP_DURATION.toNanos()) {
            electLeader(List.of(follower));
        }
    }

    private void electLeader(List<SimulatedNode> replicas) {
        List<SimulatedNode> candidates = replicas.stream()
                .filter(node -> hasMajority(node) && !node.getProcess().isDraining())
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        var elected = (WalletProcess) scheduler.pickElement(candidates).getProcess();
        WalletProcess deposed = leader;
        long newTerm = ++term;
        if (deposed != null) {
            int survivingCount = deposed.node.equals(elected.node) ? uncommitted.size() : replicatedCount;
            commitThrough(committed.size() + scheduler.getRandom().nextInt(survivingCount + 1));
            scheduler.scheduleAfter(
                    scheduler.getRandom().nextLong(MAX_STEP_DOWN_DELAY_NANOS), () -> deposed.observeTerm(newTerm));
        }
        uncommitted.clear();
        replicatedCount = 0;
        leader = elected;
        leaderStartNanos = scheduler.getNanos();
        restartElectionTimer();
        elected.startLeading(newTerm);
    }

    void appendCommand(long entryTerm, Command command) {
        if (entryTerm != term) {
            return;
        }
        cluster.observers.forEach(observer -> observer.onAppend(command));
        uncommitted.add(new Entry(term, cluster.transcodeValue(CommandCodec.INSTANCE, command)));
        if (countReachableReplicas(getLeaderNode()) > 1) {
            replicatedCount = uncommitted.size();
        }
        int index = committed.size() + uncommitted.size();
        long delayNanos = cluster.getConfig().latencies().commit().sampleNanos(scheduler.getRandom())
                + getLeaderNode().getDisk().sampleExtraDelayNanos(scheduler)
                + getLeaderNode().getRaftDelayNanos(scheduler.getNanos());
        scheduler.scheduleAfter(delayNanos, () -> tryCommit(entryTerm, index));
    }

    List<Entry> listEntriesAfter(long index) {
        return List.copyOf(committed.subList((int) index, committed.size()));
    }

    private void tryCommit(long entryTerm, int index) {
        if (entryTerm != term || leader == null || !leader.isAlive()) {
            return;
        }
        if (hasMajority(leader.node)) {
            commitThrough(index);
            leader.deliverEntries();
        } else {
            scheduler.scheduleAfter(HEARTBEAT_INTERVAL.toNanos(), () -> tryCommit(entryTerm, index));
        }
    }

    private void commitThrough(int index) {
        while (committed.size() < index) {
            Entry entry = uncommitted.remove();
            replicatedCount = Math.max(0, replicatedCount - 1);
            committed.add(entry);
            CommandResult result = ledger.applyCommand(committed.size(), entry.term(), entry.command());
            cluster.observers.forEach(observer -> observer.onCommit(entry.command(), result));
        }
    }

    private void runHeartbeat() {
        if (leader != null && leader.isAlive() && hasMajority(leader.node)) {
            restartElectionTimer();
            for (SimulatedNode node : cluster.listNodes(Role.WALLET)) {
                if (cluster.getNetwork().canCall(getLeaderNode(), node)) {
                    ((WalletProcess) node.getProcess()).deliverEntries();
                }
            }
        } else if (scheduler.getNanos() >= electionNanos) {
            electLeader();
        }
    }

    private void restartElectionTimer() {
        electionNanos = scheduler.getNanos()
                + scheduler.getRandom().nextLong(MIN_ELECTION_TIMEOUT_NANOS, 2 * MIN_ELECTION_TIMEOUT_NANOS);
    }

    private boolean hasMajority(SimulatedNode node) {
        return node.isResponsive()
                && 2 * countReachableReplicas(node) > cluster.getConfig().walletCount();
    }

    private int countReachableReplicas(SimulatedNode source) {
        int count = 0;
        for (SimulatedNode node : cluster.listNodes(Role.WALLET)) {
            count += node.equals(source) || cluster.getNetwork().canCall(source, node) ? 1 : 0;
        }
        return count;
    }
}
