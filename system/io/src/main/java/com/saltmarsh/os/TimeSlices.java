package com.saltmarsh.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;

/**
 * Asks Linux for a short time slice, with which a thread that wakes up preempts compilers, collectors and other
 * processes. It needs no privilege, gains no CPU share, and has an effect from Linux 6.12. See journal/speed.md.
 */
public final class TimeSlices {
    /** The operating system's thread id that stands for the calling thread. */
    public static final long CURRENT_THREAD = 0;

    public static final Duration EVENT_LOOP_SLICE = Duration.ofNanos(700_000);

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long RUNTIME_OFFSET = 24;

    private static final int SCHED_OTHER = 0;

    private TimeSlices() {}

    /** Returns false on another platform, for a thread with another policy, or if the kernel refuses. */
    public static boolean trySetSlice(long threadId, Duration slice) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (SystemCall.SCHED_GETATTR.invoke(threadId, attributes.address(), ATTRIBUTES_BYTES) == SystemCall.FAILURE
                    || attributes.get(JAVA_INT, POLICY_OFFSET) != SCHED_OTHER) {
                return false;
            }
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
            return SystemCall.SCHED_SETATTR.invoke(threadId, attributes.address()) != SystemCall.FAILURE;
        }
    }
}
