package com.saltmarsh.node.bidder;

import com.saltmarsh.node.SystemClock;
import com.saltmarsh.os.BackgroundPriority;
import com.saltmarsh.pricing.BidPricer;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.bidder.PricerExecutor;
import com.saltmarsh.protocol.bidder.PricingTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a pricer on a thread of its own. Java cannot stop a call that hangs, so that thread is interrupted and abandoned,
 * and a new instance takes over on a new thread.
 */
final class PricerThread implements PricerExecutor, AutoCloseable {
    static final Duration HANG_TIMEOUT = Duration.ofSeconds(1);

    /** Each keeps an instance in memory, and may keep a CPU busy. */
    static final int MAX_ABANDONED_THREADS = 4;

    private static final Logger LOG = LoggerFactory.getLogger(PricerThread.class);
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
    private static final int CHECKS_PER_TIMEOUT = 4;

    /** A job without a task is the probe of a new instance. */
    private record Job(@Nullable PricingTask task, Runnable onDone, AtomicBoolean isDone) {}

    private final String name;
    private final Supplier<BidPricer> factory;
    private final Executor bidderExecutor;
    private final Clock clock = new SystemClock();
    private final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>();
    private final Future<?> watchdog;

    // Confined to the event loop.
    private final List<Thread> abandonedThreads = new ArrayList<>();
    private @Nullable Job checkedJob;
    private int checkCount;
    private long hangCount;
    private long hangNanos;

    /** No auction has returned since the latest hang. A probe does not count, because it may lack what caused the hang. */
    private volatile boolean isHanging;

    private volatile Worker worker;

    /** Creates the first instance on the calling thread. {@code bidderExecutor} runs the bidder's code on {@code loop}. */
    PricerThread(
            Supplier<BidPricer> factory, ScheduledExecutorService loop, Executor bidderExecutor, Duration hangTimeout) {
        BidPricer pricer = factory.get();
        this.name = pricer.getName();
        this.factory = factory;
        this.bidderExecutor = bidderExecutor;
        worker = new Worker(() -> pricer);
        worker.thread.start();
        long intervalNanos = hangTimeout.toNanos() / CHECKS_PER_TIMEOUT;
        watchdog = loop.scheduleWithFixedDelay(this::checkForHang, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public String getName() {
        return name;
    }

    @Override
    public void execute(PricingTask task, Runnable onDone) {
        jobs.add(new Job(task, onDone, new AtomicBoolean()));
    }

    /** Only the event loop may call this. */
    long getHangCount() {
        return hangCount;
    }

    /** Returns whether the pricer's calls return. Only the event loop may call this. */
    boolean isHealthy() {
        MonitoredPricer instance = worker.instance;
        return instance != null
                && instance.isHealthy()
                && (!isHanging || clock.getNanos() - hangNanos > MonitoredPricer.FAILURE_EXPIRY.toNanos());
    }

    private int countHungThreads() {
        abandonedThreads.removeIf(thread -> !thread.isAlive());
        return abandonedThreads.size();
    }

    /** Counts checks instead of time, so that a pause of the whole process is not taken for a hang. */
    private void checkForHang() {
        Job job = worker.currentJob;
        checkCount = job != null && job.equals(checkedJob) ? checkCount + 1 : 0;
        checkedJob = job;
        if (job == null || checkCount < CHECKS_PER_TIMEOUT) {
            return;
        }
        isHanging = true;
        hangNanos = clock.getNanos();
        if (countHungThreads() == MAX_ABANDONED_THREADS) {
            return;
        }
        var location = new Throwable("the stack of the call");
        location.setStackTrace(worker.thread.getStackTrace());
        LOG.error("Replacing the instance of pricer={}, because a call hangs", name, location);
        hangCount++;
        abandonedThreads.add(worker.thread);
        worker.stop();
        worker = new Worker(factory);
        worker.thread.start();
        finishJob(job);
    }

    private void finishJob(Job job) {
        if (job.isDone().compareAndSet(false, true)) {
            bidderExecutor.execute(job.onDone());
        }
    }

    @Override
    public void close() {
        watchdog.cancel(false);
        worker.stop();
    }

    private final class Worker {
        private final Thread thread;
        private volatile @Nullable Job currentJob;
        private volatile @Nullable MonitoredPricer instance;
        private volatile boolean isStopped;
        private long nextLogNanos = clock.getNanos();

        Worker(Supplier<BidPricer> instanceSupplier) {
            thread = Thread.ofPlatform()
                    .daemon()
                    .name("pricer")
                    // The watchdog replaces a thread that dies during a job.
                    .uncaughtExceptionHandler((_, _) -> LOG.error("The thread of pricer={} has died", name))
                    .unstarted(() -> runJobs(instanceSupplier));
        }

        void stop() {
            isStopped = true;
            thread.interrupt();
        }

        private void runJobs(Supplier<BidPricer> instanceSupplier) {
            // Other bidders' responses wait for this one's event loop, which is their witness.
            BackgroundPriority.lowerCurrentThreadByHalf();
            while (!isStopped) {
                try {
                    MonitoredPricer pricer = instance;
                    if (pricer == null) {
                        createInstance(instanceSupplier);
                    } else {
                        runJob(jobs.take(), pricer);
                    }
                } catch (InterruptedException _) {
                    // A pricer may interrupt its own thread, so only isStopped ends the loop.
                }
            }
        }

        /** Leaves {@link #instance} null after a failure and a delay. */
        private void createInstance(Supplier<BidPricer> instanceSupplier) throws InterruptedException {
            try {
                BidPricer pricer = instanceSupplier.get();
                thread.setContextClassLoader(pricer.getClass().getClassLoader());
                var monitoredPricer = new MonitoredPricer(pricer, clock);
                instance = monitoredPricer;
                runProbe(monitoredPricer);
            } catch (RuntimeException exception) {
                LOG.error("Cannot create an instance of pricer={}: {}", name, exception.getMessage());
                Thread.sleep(HANG_TIMEOUT);
            }
        }

        private void runProbe(BidPricer pricer) {
            currentJob = new Job(null, () -> {}, new AtomicBoolean(true));
            try {
                pricer.priceAuction(MonitoredPricer.createProbe());
            } catch (Throwable failure) { // Third-party code can also throw errors and checked exceptions.
                logFailure(failure);
            }
            currentJob = null;
        }

        private void runJob(Job job, BidPricer pricer) {
            currentJob = job;
            PricingTask task = Objects.requireNonNull(job.task());
            while (task.trySelectAuction(clock.getNanos())) {
                task.priceAuction(pricer, clock, this::logFailure);
                if (isHanging && !isStopped) {
                    isHanging = false;
                }
            }
            currentJob = null;
            finishJob(job);
        }

        /** Runs on the pricer's thread, because an exception's methods are third-party code too. */
        private void logFailure(Throwable failure) {
            if (clock.getNanos() - nextLogNanos >= 0) {
                nextLogNanos = clock.getNanos() + LOG_INTERVAL.toNanos();
                LOG.error(
                        "pricer={} failed. At most one failure in {} s is logged",
                        name,
                        LOG_INTERVAL.toSeconds(),
                        failure);
            }
        }
    }
}
