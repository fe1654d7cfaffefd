package com.saltmarsh.receipt;

import com.saltmarsh.os.TimeSlices;
import com.saltmarsh.receipt.storage.LogAppender;
import com.saltmarsh.receipt.storage.ReceiptStore;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that writes a gateway's logs. All batches that arrive during one sync share the next. */
final class LogWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
    private static final long MAX_QUEUED_BYTES = 64 << 20;
    private static final int MAX_BLOCK_BYTES = 256 << 10;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    /** Shorter than an event loop's, because this thread only starts I/O, and every bid waits for it. */
    private static final Duration TIME_SLICE = Duration.ofNanos(200_000);

    /** Receives results on the writer's thread. A failure may also be reported on the submitting thread. */
    interface Listener {
        void onSynced(long leaseId, long position, long durationNanos);

        void onFailed();
    }

    private sealed interface Task {}

    private record OpenLog(long leaseId) implements Task {}

    @SuppressWarnings("ArrayRecordComponent") // Tasks are never compared.
    private record AppendRecords(byte[] bytes, long lastPosition) implements Task {}

    private record CloseLog() implements Task {}

    private record StopThread() implements Task {}

    private final ReceiptStore store;
    private final ExecutorService background;
    private final Listener listener;
    private final BlockingQueue<Task> tasks = new LinkedBlockingQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicBoolean hasFailed = new AtomicBoolean();
    private final WireWriter group = new WireWriter();
    private final Thread thread;

    LogWriter(ReceiptStore store, ExecutorService background, Listener listener) {
        this.store = store;
        this.background = background;
        this.listener = listener;
        this.thread = Thread.ofPlatform().daemon().name("receipt-writer").start(this::runLoop);
    }

    void openLog(long leaseId) {
        tasks.add(new OpenLog(leaseId));
    }

    void appendRecords(byte[] bytes, long lastPosition) {
        if (queuedBytes.get() + bytes.length > MAX_QUEUED_BYTES) {
            reportFailure(
                    "the disk has stalled with more than maxQueuedBytes=%d unwritten".formatted(MAX_QUEUED_BYTES));
        }
        if (!hasFailed.get()) {
            queuedBytes.addAndGet(bytes.length);
            tasks.add(new AppendRecords(bytes, lastPosition));
        }
    }

    void closeLog() {
        tasks.add(new CloseLog());
    }

    boolean hasFailed() {
        return hasFailed.get();
    }

    private void runLoop() {
        TimeSlices.trySetSlice(TimeSlices.CURRENT_THREAD, TIME_SLICE);
        try {
            while (true) {
                switch (tasks.poll(PROBE_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                    case null -> recoverFromFailure();
                    case OpenLog(long leaseId) -> writeLog(leaseId);
                    // The remaining tasks of a failed log are dropped.
                    case AppendRecords dropped -> queuedBytes.addAndGet(-dropped.bytes().length);
                    case CloseLog _ -> {}
                    case StopThread _ -> {
                        return;
                    }
                }
            }
        } catch (InterruptedException exception) {
            reportFailure(exception.toString());
        }
    }

    private void writeLog(long leaseId) throws InterruptedException {
        try (var appender = new LogAppender(store, leaseId, background)) {
            while (tasks.take() instanceof AppendRecords first) {
                long lastPosition = collectGroup(first);
                long startNanos = System.nanoTime();
                appender.appendRecords(group, lastPosition);
                listener.onSynced(leaseId, lastPosition, System.nanoTime() - startNanos);
            }
        } catch (IOException exception) {
            // A sync is never retried: the kernel may have dropped the dirty pages, and would then report success.
            reportFailure(exception.toString());
        }
    }

    /** Runs only between logs, so a log that has dropped records is never continued. */
    private void recoverFromFailure() {
        if (hasFailed.get() && store.getDirectory().probeDisk()) {
            LOG.info("The disk accepts writes again, so this gateway asks for a new lease");
            hasFailed.set(false);
        }
    }

    /** Fills {@code group} with {@code first} and the batches queued behind it, and returns their last position. */
    private long collectGroup(AppendRecords first) {
        group.clear();
        AppendRecords batch = first;
        group.writeRaw(batch.bytes(), 0, batch.bytes().length);
        while (group.size() < MAX_BLOCK_BYTES && tasks.peek() instanceof AppendRecords) {
            batch = (AppendRecords) tasks.remove();
            group.writeRaw(batch.bytes(), 0, batch.bytes().length);
        }
        queuedBytes.addAndGet(-group.size());
        return batch.lastPosition();
    }

    void reportFailure(String cause) {
        if (!hasFailed.getAndSet(true)) {
            LOG.error(
                    "The receipt log failed, so this gateway does not bid until its disk works and has free space: {}",
                    cause);
            listener.onFailed();
        }
    }

    /** Waits for the submitted tasks, and closes the log if it is open. */
    @Override
    public void close() {
        tasks.addAll(List.of(new CloseLog(), new StopThread()));
        try {
            thread.join(CLOSE_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
