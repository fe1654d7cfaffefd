package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.wallet.ClockReading;
import com.saltmarsh.protocol.wallet.ReplicatedLog;
import com.saltmarsh.protocol.wallet.WalletReplica;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Runs the production {@link WalletReplica}, from the snapshot on its disk if there is one. */
public final class WalletProcess extends SimulatedProcess {
    private final WalletReplica replica;
    private final Consensus consensus;

    /** The last log index that was passed to the event loop. */
    private long deliveredIndex;

    /** The term in which this replica believes that it leads; 0 on a follower. */
    private long leaderTerm;

    WalletProcess(SimulatedCluster cluster, SimulatedNode node) {
        super(cluster, node);
        consensus = cluster.getConsensus();
        replica = new WalletReplica(cluster.getConfig().timeouts(), clock, new ConsensusLog(), this::publishEvent);
        replica.setCalendar((zoneName, timeMillis) -> cluster.calendar.findDay(zoneName, timeMillis));
        // The first replica starts before the cluster has added the others.
        List<String> memberNames = IntStream.range(0, cluster.getConfig().walletCount())
                .mapToObj(index -> "wallet-" + index)
                .toList();
        replica.getTimekeeper().setMembers(memberNames, node.getName());
        byte[] snapshot = node.getDisk().ledgerSnapshot;
        if (snapshot != null) {
            replica.restoreSnapshot(LedgerSnapshot.CODEC.decode(snapshot));
            deliveredIndex = replica.getLedger().getAppliedIndex();
        }
    }

    @Override
    public WalletReplica getProtocol() {
        return replica;
    }

    @Override
    public boolean isReady() {
        return !isPaused();
    }

    @Override
    public void startDrain() {
        super.startDrain();
        if (consensus.isLeader(node)) {
            consensus.electLeader();
        }
    }

    @Override
    boolean isDrained() {
        return true;
    }

    @Override
    void start() {
        submitInput(() -> {});
        scheduler.scheduleAfter(0, this::probeClocks);
        dialReplicas();
    }

    void dialReplicas() {
        if (cluster.minDelegatedCellCount > 0) {
            replica.setMinDelegatedCellCount(cluster.minDelegatedCellCount);
            submitInput(() -> cluster.listNodes(Role.WALLET).stream()
                    .filter(peer -> !peer.equals(node))
                    .forEach(this::dialNode));
        }
    }

    /** Reads the clocks of the other replicas. Each direction has the delay of the network, and a pause delays the answer. */
    private void probeClocks() {
        if (!isAlive()) {
            return;
        }
        for (SimulatedNode peer : cluster.listNodes(Role.WALLET)) {
            if (!peer.equals(node)
                    && node.isResponsive()
                    && cluster.getNetwork().canCall(node, peer)) {
                long requestNanos = clock.getNanos();
                var peerProcess = (WalletProcess) peer.getProcess();
                scheduler.scheduleAfter(
                        sampleDelayNanos(),
                        () -> peerProcess.submitInput(() -> {
                            ClockReading reading =
                                    peerProcess.replica.getTimekeeper().readClock();
                            scheduler.scheduleAfter(
                                    sampleDelayNanos(),
                                    () -> submitInput(() ->
                                            replica.getTimekeeper().onReading(peer.getName(), reading, requestNanos)));
                        }));
            }
        }
        scheduler.scheduleAfter(ClockReading.INTERVAL.toNanos(), this::probeClocks);
    }

    private long sampleDelayNanos() {
        return cluster.getConfig().latencies().network().sampleNanos(scheduler.getRandom());
    }

    @Override
    void onAccepted(SimulatedConnection connection) {
        replica.onConnected(connection);
    }

    /** Catches up, checks that this replica agrees with the committed ledger, and saves a snapshot. */
    public void saveSnapshot() {
        deliverEntries();
        byte[] expected = LedgerSnapshot.CODEC.encode(cluster.getLedger().captureSnapshot());
        submitInput(() -> {
            LedgerSnapshot snapshot = replica.getLedger().captureSnapshot();
            // The real encoder runs on another thread while the ledger changes.
            scheduler.scheduleAfter(50_000_000, () -> {
                byte[] encoded = LedgerSnapshot.CODEC.encode(snapshot);
                if (!Arrays.equals(encoded, expected)) {
                    throw new CheckFailure("agreement: %s differs at appliedIndex=%d", node, snapshot.appliedIndex());
                }
                node.getDisk().ledgerSnapshot = encoded;
            });
        });
    }

    /** Replaces a follower's state with a snapshot of the committed ledger. */
    public void installSnapshot() {
        if (leaderTerm == 0) {
            byte[] snapshot = LedgerSnapshot.CODEC.encode(cluster.getLedger().captureSnapshot());
            deliveredIndex = cluster.getLedger().getAppliedIndex();
            submitInput(() -> replica.restoreSnapshot(LedgerSnapshot.CODEC.decode(snapshot)));
        }
    }

    void deliverEntries() {
        List<Consensus.Entry> entries = consensus.listEntriesAfter(deliveredIndex);
        if (entries.isEmpty()) {
            return;
        }
        long firstIndex = deliveredIndex + 1;
        deliveredIndex += entries.size();
        observeTerm(entries.getLast().term());
        submitInput(() -> {
            long index = firstIndex;
            for (Consensus.Entry entry : entries) {
                replica.applyCommand(index++, entry.term(), entry.command());
            }
        });
    }

    void startLeading(long term) {
        observeTerm(term);
        deliverEntries();
        leaderTerm = term;
        submitInput(() -> replica.onLeaderStart(term));
    }

    void observeTerm(long term) {
        if (leaderTerm != 0 && leaderTerm < term) {
            leaderTerm = 0;
            submitInput(replica::onLeaderStop);
        }
    }

    private final class ConsensusLog implements ReplicatedLog {
        @Override
        public void append(long term, LeaderCommand command) {
            queueOutput(consensus, () -> consensus.appendCommand(term, command));
        }

        /** The queued appends run after this, so they see their round. */
        @Override
        public void flushAppends(boolean isUrgent) {
            node.flushAppends(scheduler, isUrgent);
        }

        @Override
        public long getFollowedTerm() {
            return consensus.getFollowedTerm(node);
        }

        @Override
        public void requestLeadership(long term) {
            queueOutput(consensus, () -> consensus.requestLeadership(node, term));
        }
    }
}
