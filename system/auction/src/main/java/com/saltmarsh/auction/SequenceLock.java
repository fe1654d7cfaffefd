package com.saltmarsh.auction;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A sequence lock for one writer and many readers. A reader writes nothing shared: it reads, and repeats the read if a
 * write overlapped it. It may therefore read inconsistent state, so it must not publish anything or loop without bound.
 *
 * <p>Continuous writes would starve a slow read. After {@link #OPTIMISTIC_ATTEMPT_COUNT} conflicts the reader takes a
 * hold, once, which delays the next write by at most {@link #MAX_HOLD_NANOS}. A hold is only advisory: correctness comes
 * from the version. The clock is read only under contention, so a single thread stays deterministic. See
 * journal/shared-index.md.
 */
final class SequenceLock {
    private static final int OPTIMISTIC_ATTEMPT_COUNT = 3;
    private static final long MAX_HOLD_NANOS = 500_000;

    /** A reader then yields its CPU, which the writer may need to finish. */
    private static final int MAX_SPIN_COUNT = 1000;

    private static final VarHandle VERSION = findField(SequenceLock.class, "version", long.class);
    private static final VarHandle HOLD_COUNT = findField(Holds.class, "count", int.class);

    /** The writer replaces this object to revoke all holds. */
    private static final class Holds {
        volatile int count;
    }

    /** Odd during a write. */
    private long version;

    private volatile Holds holds = new Holds();

    void beginWrite() {
        if (holds.count != 0) {
            waitForHolds();
        }
        VERSION.setOpaque(this, version + 1);
        VarHandle.storeStoreFence();
    }

    void endWrite() {
        VERSION.setRelease(this, version + 1);
    }

    /** Returns a value that every write changes. */
    long getVersion() {
        return (long) VERSION.getAcquire(this);
    }

    /**
     * Returns the result, or throws the exception, of a run of {@code reader} that no write overlapped. Throws {@link
     * MatchTimeoutException} if {@code deadlineCheck} is true after a conflict.
     */
    <T> T readSnapshot(Supplier<T> reader, BooleanSupplier deadlineCheck) {
        for (int conflictCount = 0; ; conflictCount++) {
            Holds heldIn = holds;
            boolean isHolding = conflictCount == OPTIMISTIC_ATTEMPT_COUNT;
            if (isHolding) {
                HOLD_COUNT.getAndAdd(heldIn, 1);
            }
            try {
                long startVersion = waitForWrite(deadlineCheck);
                try {
                    T result = reader.get();
                    if (isUnchanged(startVersion)) {
                        return result;
                    }
                } catch (RuntimeException exception) {
                    if (isUnchanged(startVersion)) {
                        throw exception;
                    }
                }
            } finally {
                if (isHolding) {
                    HOLD_COUNT.getAndAdd(heldIn, -1);
                }
            }
            checkDeadline(deadlineCheck);
        }
    }

    private boolean isUnchanged(long startVersion) {
        VarHandle.acquireFence();
        return getVersion() == startVersion;
    }

    /** Returns the version once no write is in progress. */
    @SuppressWarnings("ThreadPriorityCheck") // Only the latency depends on the scheduler.
    private long waitForWrite(BooleanSupplier deadlineCheck) {
        long currentVersion = getVersion();
        for (long spinCount = 0; (currentVersion & 1) != 0; spinCount++) {
            if (spinCount < MAX_SPIN_COUNT) {
                Thread.onSpinWait();
            } else {
                checkDeadline(deadlineCheck);
                Thread.yield();
            }
            currentVersion = getVersion();
        }
        return currentVersion;
    }

    private void waitForHolds() {
        long startNanos = System.nanoTime();
        while (holds.count != 0) {
            if (System.nanoTime() - startNanos > MAX_HOLD_NANOS) {
                holds = new Holds();
            }
            Thread.onSpinWait();
        }
    }

    private static void checkDeadline(BooleanSupplier deadlineCheck) {
        if (deadlineCheck.getAsBoolean()) {
            throw new MatchTimeoutException();
        }
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.lookup().findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot access field name=" + name, exception);
        }
    }
}
