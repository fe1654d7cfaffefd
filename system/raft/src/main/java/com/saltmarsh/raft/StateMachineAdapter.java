package com.saltmarsh.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.saltmarsh.os.BackgroundPriority;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Receives JRaft's callbacks on its state machine thread, and passes them in order to the application's executor. */
final class StateMachineAdapter<E, S> implements com.alipay.sofa.jraft.StateMachine {
    /** Backpressure: JRaft's thread waits while this many callbacks are queued on the executor. */
    private static final int MAX_QUEUED_CALLBACKS = 64;

    /** Called on JRaft's state machine thread, before the application's callback is queued. */
    interface Listener {
        /** Returns false if this replica must not lead in {@code term}. */
        boolean handleLeaderStart(long term);

        void handleLeaderStop();

        void handleLeaderChange(RaftLog.@Nullable Leadership leadership);

        void handleSnapshotRestore();

        /** Called on any thread. */
        void handleFailure(Throwable failure);
    }

    private final StateMachine<E, S> stateMachine;
    private final Executor executor;
    private final Executor blockingExecutor;
    private final Listener listener;
    private final SnapshotTrigger snapshotTrigger;
    private final Logger logger;
    private final Semaphore callbackPermits = new Semaphore(MAX_QUEUED_CALLBACKS);
    private EntrySequence sequence = new EntrySequence();
    private boolean isLeading;
    private volatile boolean isStarting = true;
    /** Confined to the executor. */
    private boolean hasFailed;

    StateMachineAdapter(
            StateMachine<E, S> stateMachine,
            Executor executor,
            Executor blockingExecutor,
            Listener listener,
            SnapshotTrigger snapshotTrigger,
            Logger logger) {
        this.stateMachine = stateMachine;
        this.executor = executor;
        this.blockingExecutor = blockingExecutor;
        this.listener = listener;
        this.snapshotTrigger = snapshotTrigger;
        this.logger = logger;
    }

    @Override
    public void onApply(Iterator iterator) {
        for (; iterator.hasNext(); iterator.next()) {
            long index = iterator.getIndex();
            long term = iterator.getTerm();
            byte[] data;
            try {
                data = sequence.acceptEntry(term, iterator.getData());
                if (data != null && data.length > 0) {
                    E entry = stateMachine.decodeEntry(data);
                    queueCallback(() -> stateMachine.applyEntry(index, term, entry));
                    snapshotTrigger.recordEntry(data.length);
                }
            } catch (RuntimeException exception) {
                // JRaft would only log an exception that leaves this method, and keep the replica running.
                iterator.setErrorAndRollback(
                        1,
                        new Status(
                                RaftError.ESTATEMACHINE, "cannot apply the entry at index=%d: %s", index, exception));
                return;
            }
            if (iterator.done() != null) {
                iterator.done()
                        .run(data != null ? Status.OK() : new Status(RaftError.EAGAIN, "an earlier entry was refused"));
            }
        }
    }

    @Override
    public void onSnapshotSave(SnapshotWriter writer, Closure done) {
        EntrySequence capturedSequence = sequence.copy();
        snapshotTrigger.recordSnapshot();
        queueCallback(() -> {
            Consumer<WireWriter> view = stateMachine.captureSnapshot();
            blockingExecutor.execute(() -> {
                try {
                    runAtLowPriority(() -> SnapshotFiles.writeSnapshot(
                            writer, capturedSequence, view, stateMachine.listAttachedFiles()));
                    done.run(Status.OK());
                } catch (CompletionException exception) {
                    listener.handleFailure(Objects.requireNonNull(exception.getCause()));
                    done.run(new Status(RaftError.EIO, "%s", exception.getCause()));
                }
            });
        });
    }

    /** Uses a new thread, because a thread cannot regain its priority, and passes it on to those that it starts. */
    private static void runAtLowPriority(IORunnable task) {
        CompletableFuture.runAsync(
                        () -> {
                            BackgroundPriority.lowerCurrentThread();
                            Uncheck.run(task);
                        },
                        Thread.ofPlatform().daemon().name("raft-snapshot")::start)
                .join();
    }

    @Override
    public boolean onSnapshotLoad(SnapshotReader reader) {
        try {
            stateMachine.restoreAttachedFiles(reader.listFiles().stream()
                    .filter(name -> !name.equals(SnapshotFiles.STATE_FILE))
                    .map(name -> Path.of(reader.getPath(), name))
                    .toList());
            var header = new CompletableFuture<SnapshotFiles.Header>();
            if (isStarting) {
                // The executor is idle, so it decodes the snapshot while the replicas connect and elect a leader.
                queueCallback(() -> stateMachine.restoreSnapshot(readSnapshot(reader, header)));
            } else {
                S snapshot = readSnapshot(reader, header);
                listener.handleSnapshotRestore();
                queueCallback(() -> stateMachine.restoreSnapshot(snapshot));
            }
            sequence = header.join().sequence();
            snapshotTrigger.recordSnapshot();
            return true;
        } catch (RuntimeException exception) {
            listener.handleFailure(exception);
            return false;
        }
    }

    /** Completes {@code header} before the decoding. The file is then open and verified, and JRaft may delete it. */
    private S readSnapshot(SnapshotReader reader, CompletableFuture<SnapshotFiles.Header> header) {
        try {
            return SnapshotFiles.readSnapshot(
                    Path.of(reader.getPath()), reader.load(), reader.listFiles(), (verifiedHeader, input) -> {
                        header.complete(verifiedHeader);
                        return stateMachine.decodeSnapshot(input);
                    });
        } catch (IOException exception) {
            header.completeExceptionally(exception);
            throw new UncheckedIOException(exception.getMessage(), exception);
        } catch (RuntimeException | Error failure) {
            header.completeExceptionally(failure);
            throw failure;
        }
    }

    /** Called once the stored snapshot, if any, is queued. Later ones must not occupy the executor, which then serves requests. */
    void finishStart() {
        isStarting = false;
    }

    @Override
    public void onLeaderStart(long term) {
        if (listener.handleLeaderStart(term)) {
            logger.info("This replica is the leader of term={}", term);
            isLeading = true;
            queueCallback(() -> stateMachine.startLeading(term));
        }
    }

    @Override
    public void onLeaderStop(Status status) {
        // JRaft also reports the end of a term whose first entry never committed.
        if (isLeading) {
            logger.info("This replica is no longer the leader: {}", status.getErrorMsg());
            isLeading = false;
            listener.handleLeaderStop();
            queueCallback(stateMachine::stopLeading);
        }
    }

    @Override
    public void onStartFollowing(LeaderChangeContext context) {
        logger.info("Following leader={} in term={}", context.getLeaderId(), context.getTerm());
        listener.handleLeaderChange(
                new RaftLog.Leadership(context.getLeaderId().getEndpoint().toString(), context.getTerm()));
    }

    @Override
    public void onStopFollowing(LeaderChangeContext context) {
        listener.handleLeaderChange(null);
    }

    @Override
    public void onConfigurationCommitted(Configuration configuration) {
        logger.info("The group has members={}", configuration);
    }

    @Override
    public void onError(RaftException exception) {
        listener.handleFailure(
                new IOException("%s: %s".formatted(exception.getType(), exception.getStatus()), exception));
    }

    @Override
    public void onShutdown() {}

    /** Called on any thread. */
    void publishServiceAddresses(List<String> addresses) {
        queueCallback(() -> stateMachine.setServiceAddresses(addresses));
    }

    private void queueCallback(Runnable callback) {
        callbackPermits.acquireUninterruptibly();
        executor.execute(() -> {
            try {
                if (!hasFailed) {
                    callback.run();
                }
            } catch (RuntimeException | Error failure) {
                hasFailed = true;
                listener.handleFailure(failure);
            } finally {
                callbackPermits.release();
            }
        });
    }
}
