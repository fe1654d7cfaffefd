package com.saltmarsh.node.wallet;

import com.saltmarsh.admin.LedgerHistory;
import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.admin.WalletAccess;
import com.saltmarsh.node.EventRecorder;
import com.saltmarsh.node.Halt;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.ProtocolDriver;
import com.saltmarsh.node.TokenRequester;
import com.saltmarsh.node.WalletConnection;
import com.saltmarsh.node.WalletDialer;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.message.DelegateMessage;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.protocol.wallet.ClockOffsets;
import com.saltmarsh.protocol.wallet.ReplicatedLog;
import com.saltmarsh.protocol.wallet.Timekeeper;
import com.saltmarsh.protocol.wallet.WalletReplica;
import com.saltmarsh.raft.RaftConfig;
import com.saltmarsh.raft.RaftLog;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.raft.ReplicaStatus;
import com.saltmarsh.raft.StateMachine;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ConnectionListener;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import com.saltmarsh.wire.ClusterVersion;
import com.saltmarsh.wire.VersionRange;
import com.saltmarsh.wire.VersionTooOldException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A {@link WalletReplica} on the Raft log. The replica is confined to one event loop, which has no sockets and does no
 * decoding: Raft, the peer connections and the admin API pass it decoded values.
 */
final class ReplicatedWallet implements WalletAccess {
    /** Reading a file takes a few milliseconds, so scrubbing uses under 1% of a core. */
    private static final Duration HISTORY_SCRUB_PAUSE = Duration.ofSeconds(1);

    private static final Duration LEADER_READ_TIMEOUT = Duration.ofSeconds(2);

    private final EventLoop loop = EventLoops.createLowLatencyGroup("wallet", 1).next();
    private final SecureRandom random = new SecureRandom();
    private final Message.ReplicaIdentity identity = new Message.ReplicaIdentity(random.nextLong());
    private final Map<Long, CompletableFuture<CommandResult>> pendingProposals = new ConcurrentHashMap<>();
    private final AtomicLong lastQuorumMillis = new AtomicLong();
    private final Clock clock;
    private final NodeTokens tokens;
    private final EventRecorder events;
    private final LedgerHistory history;
    private final WalletReplica replica;
    private final Timekeeper timekeeper;
    private final CompletableFuture<Void> timeSynchronization = new CompletableFuture<>();
    private final RaftLog log;
    private final AppendBatcher appendBatcher;
    private final ProtocolDriver driver;
    private final WalletMetrics metrics;

    /** From the version that is active in this replica's ledger. Until that is loaded, the oldest one is safe to write. */
    private volatile VersionRange usableVersions = ClusterVersion.SUPPORTED;

    ReplicatedWallet(
            RaftConfig config,
            RaftTransport transport,
            Timeouts timeouts,
            Clock systemClock,
            PrometheusRegistry registry,
            NodeTokens tokens) {

        this.tokens = tokens;
        history = new LedgerHistory(
                config.dataDirectory(),
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("history-writer").daemon().factory()),
                Halt::halt);
        events = new EventRecorder(registry);
        replica = new WalletReplica(timeouts, systemClock, new CommandLog(), events);
        timekeeper = replica.getTimekeeper();
        timekeeper.setSynchronizationListener(() -> timeSynchronization.complete(null));
        timekeeper.setMembers(List.of(), config.address());
        clock = timekeeper.getLedgerClock();

        driver = new ProtocolDriver(loop, replica);
        log = new RaftLog(
                config,
                transport,
                new LedgerStateMachine(),
                new YieldingExecutor(driver, System::nanoTime),
                Halt::halt);
        appendBatcher = new AppendBatcher(log::appendEntry, loop, clock);
        metrics = new WalletMetrics(registry, log);
        startHistoryScrubbing();
        var prober = new ClockProber(log, config.address(), timekeeper, driver);
        Thread.ofPlatform().daemon().name("clock-probe").start(Halt.guardTask(prober::runProbes));
        var _ = loop.scheduleWithFixedDelay(
                () -> driver.execute(() -> metrics.sampleLedger(replica.getLedger(), timekeeper)),
                0,
                WalletMetrics.SAMPLE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Connects to the other replicas once the ledger has {@code minCellCount} leases, to answer grant requests for their leader. */
    void startDelegation(int minCellCount, ClusterTls tls, Address ownPeerAddress) {
        var context = new NodeContext(
                loop,
                new Transport(loop, tls, this::getUsableVersions),
                List.of(ownPeerAddress),
                new PrometheusRegistry(),
                events,
                new TokenRequester(loop, new NodeTokens()));
        driver.execute(() -> {
            replica.setMinDelegatedCellCount(minCellCount);
            dialIfLarge(WalletDialer.create(context, driver), minCellCount);
        });
    }

    private void dialIfLarge(WalletDialer dialer, int minCellCount) {
        if (replica.getLedger().getLeaseTable().getLeases().size() >= minCellCount) {
            dialer.startDialing();
        } else {
            var _ = loop.schedule(Halt.guardTask(() -> dialIfLarge(dialer, minCellCount)), 1, TimeUnit.SECONDS);
        }
    }

    private void startHistoryScrubbing() {
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(
                2, Thread.ofPlatform().name("history-scrub-", 0).daemon().factory());
        var _ = executor.scheduleWithFixedDelay(
                Halt.guardTask(() -> history.scrubFiles(HISTORY_SCRUB_PAUSE)), 1, 1, TimeUnit.MINUTES);
        var _ = executor.scheduleWithFixedDelay(
                Halt.guardTask(() -> metrics.damagedHistoryFiles.set(history.repairFiles(log::repairAttachedFile))),
                1,
                1,
                TimeUnit.SECONDS);
    }

    /** Returns this replica's estimate of ledger time, which is valid once a read barrier has completed. */
    Clock getLedgerClock() {
        return clock;
    }

    CompletableFuture<ClockOffsets> measureClockOffsets() {
        return CompletableFuture.supplyAsync(timekeeper::measureOffsets, loop);
    }

    RaftLog getLog() {
        return log;
    }

    /** Returns a copy of the ledger with every commit, or nothing unless this replica leads and has a quorum. Blocks. */
    Optional<LedgerView> readLeaderLedger() {
        return log.isLeading()
                        && requestReadBarrier(LEADER_READ_TIMEOUT)
                                .handle((_, failure) -> failure == null)
                                .join()
                ? Optional.of(
                        new Ledger(readLedger(LedgerView::captureQuerySnapshot).join()))
                : Optional.empty();
    }

    /** Registers this replica, unless a gateway or another running member has registered its name. */
    CompletableFuture<CommandResult> registerNode(NodeInfo node, Duration timeout) {
        return requestReadBarrier(timeout)
                .thenApplyAsync(_ -> log.listMembers())
                .thenCompose(members -> readLedger(ledger -> {
                    NodeInfo holder = ledger.findNode(node.name());
                    if (holder != null && isOtherCurrentNode(holder, node, members)) {
                        String detail = "name=%s belongs to the node at %s; give this replica another --name"
                                .formatted(node.name(), holder.peerAddress());
                        events.onEvent(Event.DUPLICATE_NAME, detail);
                        return CompletableFuture.<CommandResult>completedFuture(
                                new CommandResult.Refused(CommandResult.Reason.WRONG_STATE, detail));
                    }
                    // A registration that is delayed must not replace that of a later process.
                    long expectedIncarnation = (holder == null ? node : holder).incarnation();
                    return CompletableFuture.supplyAsync(() ->
                                    proposeCommand(new AdminCommand.RegisterNode(node, expectedIncarnation), timeout))
                            .thenCompose(Function.identity());
                }))
                .thenCompose(Function.identity());
    }

    /** A replica may take the name of one that it has replaced. */
    private static boolean isOtherCurrentNode(NodeInfo holder, NodeInfo node, List<ReplicaStatus> members) {
        return holder.role() != node.role()
                || (!holder.peerAddress().equals(node.peerAddress())
                        && members.stream()
                                .anyMatch(member -> member.name().equals(holder.name())
                                        && member.serviceAddress().equals(holder.peerAddress())));
    }

    ConnectionListener createPeerListener() {
        return new WalletConnection(driver, new PeerHandler(), () -> (int) metrics.peerConnections.get());
    }

    @Override
    public CompletableFuture<CommandResult> proposeCommand(AdminCommand command, Duration timeout) {
        long proposalId = random.nextLong(1, Long.MAX_VALUE);
        byte[] entry;
        try {
            entry = encodeEntry(proposalId, command);
        } catch (VersionTooOldException exception) {
            return CompletableFuture.completedFuture(new CommandResult.Refused(
                    CommandResult.Reason.WRONG_STATE,
                    exception.getMessage() + "; upgrade every node, and run 'saltmarsh wallet finalize-upgrade'"));
        }
        var result = new CompletableFuture<CommandResult>();
        pendingProposals.put(proposalId, result);
        return trackQuorum(() -> log.proposeEntry(entry, result, timeout))
                .whenComplete((_, _) -> pendingProposals.remove(proposalId, result));
    }

    @Override
    public CompletableFuture<Void> requestReadBarrier(Duration timeout) {
        if (!timeSynchronization.isDone()) {
            return timeSynchronization
                    .copy()
                    .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                    .thenCompose(_ -> requestReadBarrier(timeout));
        }
        return trackQuorum(() -> log.requestReadBarrier(timeout));
    }

    @Override
    public LedgerHistory getHistory() {
        return history;
    }

    @Override
    public long getLastQuorumMillis() {
        return lastQuorumMillis.get();
    }

    @Override
    public <T> CompletableFuture<T> readLedger(Function<LedgerView, T> reader) {
        return CompletableFuture.supplyAsync(() -> reader.apply(replica.getLedger()), loop);
    }

    @Override
    public CompletableFuture<List<byte[]>> requestSamples() {
        var samples = new CompletableFuture<List<byte[]>>();
        driver.execute(() -> replica.requestSamples(samples::complete));
        return samples;
    }

    @Override
    public Optional<String> findLeaderName() {
        return log.findLeader().map(ReplicaStatus::name);
    }

    VersionRange getUsableVersions() {
        return usableVersions;
    }

    private byte[] encodeEntry(long proposalId, Command command) {
        return StorageFormat.ENTRY_CODEC.encode(new LogEntry(usableVersions.oldest(), proposalId, command));
    }

    /** Halts a replica that was rolled back just before an activation. */
    private void followClusterVersion() {
        int activeVersion = replica.getLedger().getClusterVersion();
        if (activeVersion > usableVersions.newest()) {
            throw new IllegalStateException(
                    "cluster version %d is active, but this release supports %s; install the release that the cluster runs"
                            .formatted(activeVersion, ClusterVersion.SUPPORTED));
        }
        if (activeVersion != usableVersions.oldest()) {
            usableVersions = new VersionRange(activeVersion, usableVersions.newest());
        }
    }

    private <T> CompletableFuture<T> trackQuorum(Supplier<CompletableFuture<T>> request) {
        long startMillis = clock.getEpochMillis();
        return request.get().thenApply(result -> {
            lastQuorumMillis.set(startMillis);
            return result;
        });
    }

    private final class CommandLog implements ReplicatedLog {
        @Override
        public void append(long term, LeaderCommand command) {
            appendBatcher.addEntry(term, encodeEntry(0, command));
        }

        @Override
        public void flushAppends(boolean isUrgent) {
            appendBatcher.flushEntries(isUrgent);
        }

        @Override
        public long getFollowedTerm() {
            return log.getFollowedTerm();
        }

        @Override
        public void requestLeadership(long term) {
            log.requestLeadership(
                    term, "most gateways or bidders reach this replica and not the leader, or reach it much faster");
        }
    }

    private final class PeerHandler implements WalletConnection.Handler {
        private TokenTable sentTokens = TokenTable.EMPTY;

        /** Without a lease there is no answer, and the node asks again. */
        private void sendTokenLease(WalletConnection connection, Message.TokenRequest request) {
            long remainingNanos = tokens.getStore().getRemainingNanos(System.nanoTime());
            if (remainingNanos > 0) {
                if (!tokens.getTable().equals(sentTokens)) {
                    sentTokens = tokens.getTable();
                    connection.send(new Message.TokenList(sentTokens));
                }
                connection.send(new Message.TokenLease(request.sentNanos(), remainingNanos));
            }
        }

        @Override
        public void onConnected(WalletConnection connection) {
            metrics.peerConnections.inc();
            connection.send(identity);
            replica.onConnected(connection);
        }

        @Override
        public void onMessage(WalletConnection connection, Message message) {
            metrics.countMessage(message);
            // The handshake of its next connection tells the node why.
            if (connection.getVersion() < usableVersions.oldest()) {
                connection.close();
                return;
            }
            if (message instanceof Message.TokenRequest request) {
                sendTokenLease(connection, request);
                return;
            }
            // A replica that has never had a quorum may run on another cluster's data directory.
            if (!(message instanceof Message.CatalogRequest) || log.isLeading() || lastQuorumMillis.get() > 0) {
                replica.onMessage(connection, message);
            }
        }

        @Override
        public boolean tryHandleAtOnce(WalletConnection connection, Message message) {
            if (!(message instanceof DelegateMessage.DelegatedBatch batch)) {
                return false;
            }
            metrics.countMessage(message);
            replica.onDelegatedBatch(connection, batch);
            driver.execute(() -> {}); // The poll after any task sends the report to the leader.
            return true;
        }

        @Override
        public void onClosed(WalletConnection connection) {
            metrics.peerConnections.dec();
            replica.onClosed(connection);
        }
    }

    private final class LedgerStateMachine implements StateMachine<LogEntry, LedgerSnapshot> {
        @Override
        public LogEntry decodeEntry(byte[] entry) {
            metrics.entries.inc();
            metrics.entryBytes.inc(entry.length);
            return StorageFormat.ENTRY_CODEC.decode(entry);
        }

        @Override
        public LedgerSnapshot decodeSnapshot(WireReader snapshot) {
            return StorageFormat.SNAPSHOT_CODEC.read(snapshot);
        }

        @Override
        public void applyEntry(long index, long term, LogEntry entry) {
            CommandResult result = replica.applyCommand(index, term, entry.formatVersion(), entry.command());
            followClusterVersion();
            tokens.setTokens(replica.getLedger().getTokens());
            history.onCommandApplied(replica.getLedger(), entry.command(), result);
            CompletableFuture<CommandResult> proposal = pendingProposals.get(entry.proposalId());
            if (proposal != null) {
                proposal.complete(result);
            }
        }

        @Override
        public void startLeading(long term) {
            metrics.isLeader.set(1);
            metrics.electionsWon.inc();
            replica.onLeaderStart(term);
        }

        @Override
        public void stopLeading() {
            metrics.isLeader.set(0);
            replica.onLeaderStop();
        }

        @Override
        public void setServiceAddresses(List<String> addresses) {
            replica.setMemberAddresses(addresses);
        }

        @Override
        public Consumer<WireWriter> captureSnapshot() {
            LedgerSnapshot snapshot = replica.getLedger().captureSnapshot();
            return output -> {
                long startNanos = System.nanoTime();
                StorageFormat.SNAPSHOT_CODEC.write(snapshot, output);
                metrics.snapshots.inc();
                metrics.snapshotSeconds.set((System.nanoTime() - startNanos) / 1e9);
            };
        }

        @Override
        public byte[] answerQuery() {
            return ClockProber.READING_CODEC.encode(timekeeper.readClock());
        }

        @Override
        public List<Path> listAttachedFiles() {
            return history.listFiles();
        }

        @Override
        public void restoreAttachedFiles(List<Path> files) {
            history.linkFiles(files);
        }

        @Override
        public Optional<Path> findAttachedFile(String name) {
            return history.findFile(name);
        }

        @Override
        public void reportDamagedFile(String name) {
            history.reportDamagedFile(name);
        }

        @Override
        public void restoreSnapshot(LedgerSnapshot snapshot) {
            replica.restoreSnapshot(snapshot);
            followClusterVersion();
            tokens.setTokens(replica.getLedger().getTokens());
            history.getAuditArchive()
                    .archiveSegments(replica.getLedger().getCampaigns().getAuditLog());
        }
    }
}
