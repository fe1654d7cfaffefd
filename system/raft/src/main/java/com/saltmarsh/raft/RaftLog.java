package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.saltmarsh.raft.RaftTransport.TrafficClass;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.ServerIdentity;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a log of opaque, nonempty entries, which a Raft group keeps in order and on a majority of disks.
 *
 * <p>Every method is thread-safe. Only {@link #start}, {@link #listMembers}, {@link #transferLeadership},
 * {@link #repairAttachedFile} and
 * {@link #close} block, and must not run on the executor. State machine callbacks and
 * completions of returned futures run in order on the executor.
 */
public final class RaftLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
    private static final Executor RETRY_EXECUTOR =
            CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run);
    private static final long FORWARD_TIMEOUT_MILLIS = 10_000;
    private static final long TRANSFER_RETRY_MILLIS = 50;

    static {
        RaftLibraries.loadJRaft();
    }

    /** The leader that this replica is or follows. */
    record Leadership(String address, long term) {}

    private final RaftConfig config;
    private final RaftTransport transport;
    private final StateMachine<?, ?> stateMachine;
    private final Executor executor;
    private final Consumer<Throwable> failureHandler;
    private final ExecutorService blockingExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-worker-", 0).daemon().factory());
    private final Thread probeThread =
            Thread.ofPlatform().name("raft-probe").daemon().unstarted(this::runProbeLoop);
    private final StateMachineAdapter<?, ?> adapter;
    private final Replica replica;
    private final AttachedFileCopier fileCopier;
    private final AtomicBoolean isReplacingSnapshot = new AtomicBoolean();
    private final ReadBarrierBatcher readBarriers = new ReadBarrierBatcher(this::requestReadIndex, RETRY_EXECUTOR);
    private final AtomicInteger restoreCount = new AtomicInteger();
    private volatile long leaderStartNanos;
    private volatile @Nullable TermAppender appender;
    private volatile @Nullable Leadership leadership;

    /**
     * Creates a replica that does nothing until {@link #start}.
     *
     * @param executor runs tasks on one thread, in order
     * @param failureHandler called on any thread after a disk or state machine failure; it must stop the process
     */
    public RaftLog(
            RaftConfig config,
            RaftTransport transport,
            StateMachine<?, ?> stateMachine,
            Executor executor,
            Consumer<Throwable> failureHandler) {
        this(config, transport, stateMachine, executor, failureHandler, LOG);
    }

    /** {@code eventLogger} receives the changes of leader, members and reachable peers. */
    RaftLog(
            RaftConfig config,
            RaftTransport transport,
            StateMachine<?, ?> stateMachine,
            Executor executor,
            Consumer<Throwable> failureHandler,
            Logger eventLogger) {
        this.config = config;
        this.transport = transport;
        this.stateMachine = stateMachine;
        this.executor = executor;
        this.failureHandler = failureHandler;
        var snapshotTrigger = new SnapshotTrigger(this::writeIntermediateSnapshot, System::nanoTime);
        this.adapter = new StateMachineAdapter<>(
                stateMachine, executor, blockingExecutor, new LeadershipListener(), snapshotTrigger, eventLogger);
        this.fileCopier = new AttachedFileCopier(config, transport, stateMachine, this::getClusterId, this::listPeers);
        this.replica = new Replica(
                config, transport, adapter, fileCopier, this::replaceSnapshot, blockingExecutor, eventLogger);
    }

    /** Opens the storage and the Raft port. The replica joins its group in the background. */
    public void start(Address bindAddress) throws IOException {
        replica.openStorage();
        adapter.finishStart();
        transport.listen(bindAddress, new ServerIdentity(config.name(), config.address()), this::handleRequest);
        probeThread.start();
    }

    /**
     * Appends an entry as the leader of {@code term}, or drops it if that term is over. The entries of a term that are
     * ever applied are a prefix of those appended: if one is lost, the replica stops leading.
     */
    public void appendEntry(long term, byte[] entry) {
        TermAppender current = appender;
        if (current != null && current.term() == term) {
            current.appendEntry(entry);
        }
    }

    /**
     * Sends an entry to the leader, which appends it with lower priority than its own entries. It is applied at most once,
     * and repeated if an election loses it. Proposals that are in flight together can commit in any order.
     *
     * @param applied the state machine completes it when it applies the entry; the log only ever fails it, after which the
     *     entry may still commit
     */
    public <T> CompletableFuture<T> proposeEntry(byte[] entry, CompletableFuture<T> applied, Duration timeout) {
        CompletableFuture<T> result = completeOnExecutor(applied, timeout);
        if (entry.length > TermAppender.MAX_ENTRY_BYTES) {
            applied.completeExceptionally(RaftRequestException.createEntryTooLarge(entry.length));
        }
        var proposal = new Proposal(this, entry, applied, timeout);
        repeatUntilDone(applied, () -> Optional.ofNullable(leadership).ifPresent(proposal::advanceProposal));
        return result;
    }

    /** Completes after every entry that was committed before this call has been applied on this replica. */
    public CompletableFuture<Void> requestReadBarrier(Duration timeout) {
        var confirmed = new CompletableFuture<Void>();
        CompletableFuture<Void> result = completeOnExecutor(confirmed, timeout);
        readBarriers.addBarrier(confirmed);
        return result;
    }

    /** Returns the last status of the replica that this one takes for the leader. It is a hint, and may be stale. */
    public Optional<ReplicaStatus> findLeader() {
        return Optional.ofNullable(leadership).map(Leadership::address).map(replica::findLastStatus);
    }

    /** Returns whether this replica takes itself for the leader. It is a hint, and may be stale. */
    public boolean isLeading() {
        return appender != null;
    }

    /** Returns the replicas that answered the last probe, about a second ago, including this one. */
    public List<ReplicaStatus> listReachableReplicas() {
        return replica.reachableReplicas();
    }

    /** Returns the last status of each member that has ever answered a probe. Waits for JRaft's lock. */
    public List<ReplicaStatus> listMembers() {
        return replica.awaitNode().readState().members().stream()
                .flatMap(address -> Stream.ofNullable(replica.findLastStatus(address)))
                .toList();
    }

    /** Returns the Raft address of each member as of the last probe, or none before this replica has joined. */
    public List<String> listMemberAddresses() {
        return replica.getMemberAddresses();
    }

    /** Returns what {@link StateMachine#answerQuery} returns on the member at {@code address}. */
    public CompletableFuture<byte[]> queryMember(String address, Duration timeout) {
        return transport.sendRequest(
                address,
                RaftTransport.TrafficClass.CONTROL,
                RequestType.QUERY,
                getClusterId(),
                new byte[0],
                timeout.toMillis());
    }

    /** Replaces a damaged or missing attached file by an intact copy. Returns false if no reachable replica has one. */
    public boolean repairAttachedFile(Path file) {
        return fileCopier.repairFile(file);
    }

    /** Returns the size of the entries that this leader has accepted and not yet committed. */
    public long getUncommittedBytes() {
        TermAppender current = appender;
        return current == null ? 0 : current.getUncommittedBytes();
    }

    /** If this replica leads, ends a running addition, transfers the leadership to a follower, and waits up to {@code timeout} for that. */
    public void transferLeadership(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        if (!startTransfer(deadlineNanos)) {
            return;
        }
        while (findLeader()
                        .filter(leader -> !leader.address().equals(config.address()))
                        .isEmpty()
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(5);
        }
    }

    /** Tries again until {@code deadlineNanos} while a live follower lags, or a change of the members commits. */
    private boolean startTransfer(long deadlineNanos) throws InterruptedException {
        while (appender != null) {
            try {
                replica.awaitNode().abortAdditionAndTransfer(replica.selectSuccessor(""));
                return true;
            } catch (RaftRequestException exception) {
                boolean isTemporary = exception.error() == RaftError.EHOSTDOWN || exception.error() == RaftError.EBUSY;
                if (!isTemporary || System.nanoTime() - deadlineNanos >= 0) {
                    LOG.info("The leadership is not transferred: {}", exception.getMessage());
                    return false;
                }
                Thread.sleep(TRANSFER_RETRY_MILLIS);
            } catch (IllegalStateException noLongerLeader) {
                return false;
            }
        }
        return false;
    }

    /** Returns the term of the leader that this replica follows, or 0 if it leads or knows no leader. */
    public long getFollowedTerm() {
        Leadership leader = leadership;
        return leader == null || leader.address().equals(config.address()) ? 0 : leader.term();
    }

    /**
     * Asks the leader of {@code term} for a transfer to this replica. Nothing commits during a transfer, so a replica
     * that cannot catch up within an election timeout does not ask.
     */
    public void requestLeadership(long term, String reason) {
        Leadership leader = leadership;
        if (leader == null) {
            return;
        }
        var request = new WireWriter();
        request.writeLong(term);
        request.writeString(config.address());
        var _ = requestReadBarrier(Duration.ofMillis(config.electionTimeoutMillis()))
                .thenCompose(_ -> transport.sendRequest(
                        leader.address(),
                        TrafficClass.CONTROL,
                        RequestType.REQUEST_LEADERSHIP,
                        replica.getClusterId(),
                        request.toByteArray(),
                        FORWARD_TIMEOUT_MILLIS))
                .thenRun(() -> LOG.warn("Taking over from leader={}, because {}", leader.address(), reason));
    }

    /** Stops the replica. The executor and the transport must outlive this call. */
    @Override
    public void close() {
        try {
            probeThread.interrupt();
            probeThread.join();
            replica.shutDown();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            blockingExecutor.shutdown();
        }
    }

    private void runProbeLoop() {
        try {
            replica.runProbeLoop();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException exception) {
            if (!Thread.currentThread().isInterrupted()) {
                reportFailure(exception);
            }
        }
    }

    private CompletableFuture<byte[]> handleRequest(RequestType type, long clusterId, byte[] body) {
        if (type == RequestType.REQUEST_LEADERSHIP && clusterId == replica.getClusterId()) {
            return CompletableFuture.runAsync(() -> handleLeadershipRequest(new WireReader(body)), blockingExecutor)
                    .thenApply(_ -> new byte[0]);
        }
        if (type == RequestType.READ_ATTACHED_FILE && clusterId == replica.getClusterId()) {
            return CompletableFuture.supplyAsync(
                    () -> Uncheck.apply(fileCopier::readChunk, new WireReader(body)), blockingExecutor);
        }
        if (type == RequestType.QUERY && clusterId == replica.getClusterId()) {
            return CompletableFuture.completedFuture(stateMachine.answerQuery());
        }
        if (type == RequestType.AWAIT_CATCH_UP && clusterId == replica.getClusterId()) {
            return requestReadBarrier(Duration.ofMillis(RaftClient.CHANGE_TIMEOUT_MILLIS))
                    .thenApply(_ -> new byte[0]);
        }
        if (type != RequestType.PROPOSE || clusterId != replica.getClusterId()) {
            return replica.handleRequest(type, clusterId, body);
        }
        var request = new WireReader(body);
        return appendProposal(request.readLong(), request.readBytes()).thenApply(_ -> new byte[0]);
    }

    private void handleLeadershipRequest(WireReader request) {
        TermAppender current = appender;
        if (current == null || current.term() != request.readLong()) {
            throw RaftRequestException.createNotLeader();
        }
        if (System.nanoTime() - leaderStartNanos < RaftConfig.MIN_LEADERSHIP_DURATION.toNanos()) {
            throw new RaftRequestException(
                    RaftError.EBUSY,
                    "term=%d started less than %d ms ago"
                            .formatted(current.term(), RaftConfig.MIN_LEADERSHIP_DURATION.toMillis()));
        }
        replica.awaitNode().transferLeadership(request.readString());
    }

    private CompletableFuture<Void> appendProposal(long term, byte[] entry) {
        TermAppender current = appender;
        return current != null && current.term() == term
                ? current.proposeEntry(entry)
                : CompletableFuture.failedFuture(RaftRequestException.createNotLeader());
    }

    /** Completes when the entry is committed. */
    CompletableFuture<?> sendProposal(Leadership leader, byte[] entry) {
        if (leader.address().equals(config.address())) {
            return appendProposal(leader.term(), entry);
        }
        var request = new WireWriter();
        request.writeLong(leader.term());
        request.writeBytes(entry);
        return transport.sendRequest(
                leader.address(),
                TrafficClass.DATA,
                RequestType.PROPOSE,
                replica.getClusterId(),
                request.toByteArray(),
                FORWARD_TIMEOUT_MILLIS);
    }

    int getRestoreCount() {
        return restoreCount.get();
    }

    private CompletableFuture<Void> requestReadIndex() {
        return replica.requestReadIndex();
    }

    private long getClusterId() {
        return replica.getClusterId();
    }

    /** Returns the peers that answered the last probe first. */
    private List<String> listPeers() {
        return Stream.concat(
                        replica.reachableReplicas().stream().map(ReplicaStatus::address), config.replicas().stream())
                .filter(address -> !address.equals(config.address()))
                .distinct()
                .toList();
    }

    /** Replaces the snapshot that a follower found damaged. JRaft needs a new entry for that, so an empty one is committed. */
    private void replaceSnapshot() {
        TermAppender current = appender;
        if (current != null && isReplacingSnapshot.compareAndSet(false, true)) {
            LOG.warn(
                    "A follower received a damaged snapshot from dataDirectory={}; writing another",
                    config.dataDirectory());
            var _ = current.proposeEntry(new byte[0])
                    .thenCompose(_ -> requestReadBarrier(Duration.ofMillis(FORWARD_TIMEOUT_MILLIS)))
                    .thenComposeAsync(_ -> replica.awaitNode().writeSnapshot(), blockingExecutor)
                    .whenComplete((_, _) -> isReplacingSnapshot.set(false));
        }
    }

    private CompletableFuture<Void> writeIntermediateSnapshot() {
        return CompletableFuture.supplyAsync(() -> replica.awaitNode().writeIntermediateSnapshot(), blockingExecutor)
                .thenCompose(Function.identity());
    }

    private static void repeatUntilDone(CompletableFuture<?> result, Runnable attempt) {
        if (!result.isDone()) {
            attempt.run();
            RETRY_EXECUTOR.execute(() -> repeatUntilDone(result, attempt));
        }
    }

    private <T> CompletableFuture<T> completeOnExecutor(CompletableFuture<T> source, Duration timeout) {
        return source.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException
                                ? new RaftRequestException(
                                        RaftError.ETIMEDOUT,
                                        "no quorum of wallet replicas answered within timeoutMillis="
                                                + timeout.toMillis())
                                : RaftRequestException.from(failure)))
                .whenCompleteAsync((_, _) -> {}, executor);
    }

    private void reportFailure(Throwable failure) {
        failureHandler.accept(new IllegalStateException(
                "the replica in dataDirectory=%s (usableBytes=%d) cannot continue: %s"
                        .formatted(
                                config.dataDirectory(),
                                config.dataDirectory().toFile().getUsableSpace(),
                                failure),
                failure));
    }

    private final class LeadershipListener implements StateMachineAdapter.Listener {
        private long lastLedTerm;

        @Override
        public boolean handleLeaderStart(long term) {
            JRaftNode node = replica.awaitNode();
            Runnable stepDownAction = () -> blockingExecutor.execute(() -> node.stepDown(term));
            // After a failed transfer JRaft resumes the same term, in which appends may have been dropped.
            if (term <= lastLedTerm) {
                stepDownAction.run();
                return false;
            }
            lastLedTerm = term;
            leaderStartNanos = System.nanoTime();
            appender = new TermAppender(term, node::submitTask, stepDownAction);
            leadership = new Leadership(config.address(), term);
            return true;
        }

        @Override
        public void handleLeaderStop() {
            TermAppender current = appender;
            appender = null;
            leadership = null;
            if (current != null) {
                current.close();
            }
        }

        @Override
        public void handleLeaderChange(@Nullable Leadership newLeadership) {
            leadership = newLeadership;
        }

        @Override
        public void handleSnapshotRestore() {
            restoreCount.incrementAndGet();
        }

        @Override
        public void handleFailure(Throwable failure) {
            reportFailure(failure);
        }
    }
}
