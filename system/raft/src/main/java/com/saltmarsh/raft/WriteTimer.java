package com.saltmarsh.raft;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Tells other threads whether a disk write has stalled. One write is in progress at a time. */
final class WriteTimer {
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private volatile long startNanos;
    private volatile boolean isWriting;

    <T> T timeWrite(Supplier<T> write) {
        startNanos = System.nanoTime();
        isWriting = true;
        try {
            return write.get();
        } finally {
            isWriting = false;
        }
    }

    boolean isStalled() {
        return isWriting && System.nanoTime() - startNanos > STALL_NANOS;
    }
}
