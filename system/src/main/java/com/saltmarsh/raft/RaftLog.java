package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.saltmarsh.transport.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a log of opaque entries, which a Raft group keeps in order and on a majority of disks.
 *
 * <p>Every method is thread-safe. Only {@link #start}, {@link #transferLeadership} and {@link #close} block, and must
 * not run on the executor. State machine callbacks and completions of returned futures run in order on the executor.
 */
public final class RaftLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
    private static final long RETRY_INTERVAL_MILLIS = 50;

    static {
        JRaftNode.configureProcess();
    }

    private final RaftConfig config;
    private final RaftTransport transport;
    private final Executor executor;
    private final Consumer<Throwable> failureHandler;
    private final ExecutorService blockingExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("raft-worker-", 0).daemon().factory());
    private final Thread probeThread =
            Thread.ofPlatform().name("raft-probe").daemon().unstarted(this::runProbeLoop);
    private final Replica replica;
    private volatile @Nullable TermAppender appender;
    private volatile @Nullable String leaderAddress;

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
        this.config = config;
        this.transport = transport;
        this.executor = executor;
        this.failureHandler = failureHandler;
        var adapter = new StateMachineAdapter<>(stateMachine, executor, blockingExecutor, new LeadershipListener());
        this.replica = new Replica(config, transport, adapter, blockingExecutor);
    }

    /** Opens the storage and the Raft port. The replica joins its group in the background. */
    public void start(Address bindAddress) throws IOException {
        replica.openStorage();
        transport.listen(bindAddress, this::handleRequest);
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
     * Sends an entry to the leader, which appends it with lower priority than its own entries. The future completes
     * when the entry is committed, which can be before this replica applies it. After a failure the entry may still
     * commit, but never twice. Proposals that are in flight together can commit in any order.
     */
    public CompletableFuture<Void> proposeEntry(byte[] entry, Duration timeout) {
        var committed = new CompletableFuture<Void>();
        CompletableFuture<Void> result = completeOnExecutor(committed, timeout);
        attemptProposal(entry, committed);
        return result;
    }

    /** Completes after every entry that was committed before this call has been applied on this replica. */
    public CompletableFuture<Void> requestReadBarrier(Duration timeout) {
        var confirmed = new CompletableFuture<Void>();
        CompletableFuture<Void> result = completeOnExecutor(confirmed, timeout);
        attemptReadBarrier(confirmed);
        return result;
    }

    /** Returns the last status of the replica that this one takes for the leader. It is a hint, and may be stale. */
    public Optional<ReplicaStatus> findLeader() {
        return Optional.ofNullable(leaderAddress).map(replica::findLastStatus);
    }

    /** Returns the replicas that answered the last probe, about a second ago, including this one. */
    public List<ReplicaStatus> listReachableReplicas() {
        return replica.reachableReplicas();
    }

    /** Returns the size of the entries that this leader has accepted and not yet committed. */
    public long getUncommittedBytes() {
        TermAppender current = appender;
        return current == null ? 0 : current.getUncommittedBytes();
    }

    /** If this replica leads, transfers the leadership to a follower, and waits up to {@code timeout} for that. */
    public void transferLeadership(Duration timeout) throws InterruptedException {
        if (appender == null) {
            return;
        }
        try {
            replica.awaitNode().transferLeadership("");
        } catch (RaftRequestException | IllegalStateException exception) {
            LOG.info("The leadership is not transferred: {}", exception.getMessage());
            return;
        }
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while ((leaderAddress == null || config.address().equals(leaderAddress))
                && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(5);
        }
    }

    /** Stops the replica. The executor and the transport must outlive this call. */
    @Override
    public void close() {
        try {
            probeThread.interrupt();
            probeThread.join();
            JRaftNode node = replica.findNode();
            if (node != null) {
                node.shutDown();
            }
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
        if (type != RequestType.PROPOSE || clusterId != replica.getClusterId()) {
            return replica.handleRequest(type, clusterId, body);
        }
        TermAppender current = appender;
        if (current == null) {
            throw RaftRequestException.createNotLeader();
        }
        return current.proposeEntry(body).thenApply(_ -> new byte[0]);
    }

    private void attemptProposal(byte[] entry, CompletableFuture<Void> committed) {
        if (committed.isDone()) {
            return;
        }
        TermAppender current = appender;
        String leader = leaderAddress;
        CompletableFuture<?> attempt;
        if (current != null) {
            attempt = current.proposeEntry(entry);
        } else if (leader != null) {
            attempt = transport.sendRequest(leader, RequestType.PROPOSE, replica.getClusterId(), entry, 60_000);
        } else {
            attempt = CompletableFuture.failedFuture(RaftRequestException.createNotLeader());
        }
        var _ = attempt.whenComplete((_, failure) -> {
            if (failure == null) {
                committed.complete(null);
            } else if (RaftRequestException.from(failure).isRetryable()) {
                scheduleRetry(() -> attemptProposal(entry, committed));
            } else {
                committed.completeExceptionally(failure);
            }
        });
    }

    /** An attempt can hang on a paused leader, so attempts overlap, and the first success counts. */
    private void attemptReadBarrier(CompletableFuture<Void> confirmed) {
        if (confirmed.isDone()) {
            return;
        }
        JRaftNode node = replica.findNode();
        if (node != null) {
            var _ = node.requestReadIndex().thenAccept(confirmed::complete);
        }
        scheduleRetry(() -> attemptReadBarrier(confirmed));
    }

    private static void scheduleRetry(Runnable retry) {
        CompletableFuture.delayedExecutor(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(retry);
    }

    private CompletableFuture<Void> completeOnExecutor(CompletableFuture<Void> source, Duration timeout) {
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
            appender = new TermAppender(term, node::submitTask, stepDownAction);
            leaderAddress = config.address();
            return true;
        }

        @Override
        public void handleLeaderStop() {
            TermAppender current = appender;
            appender = null;
            leaderAddress = null;
            if (current != null) {
                current.close();
            }
        }

        @Override
        public void handleLeaderChange(@Nullable String address) {
            leaderAddress = address;
        }

        @Override
        public void handleFailure(Throwable failure) {
            reportFailure(failure);
        }
    }
}
