package com.saltmarsh.os;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.Map;

/**
 * Asks Linux for a short time slice, with which a thread that wakes up preempts compilers, collectors and other
 * processes. It needs no privilege, gains no CPU share, and has an effect from Linux 6.12. See journal/speed.md.
 */
public final class TimeSlices {
    /** The operating system's thread id that stands for the calling thread. */
    public static final long CURRENT_THREAD = 0;

    public static final Duration EVENT_LOOP_SLICE = Duration.ofNanos(700_000);

    private record SystemCalls(long getAttributes, long setAttributes) {}

    /** glibc has functions for sched_getattr and sched_setattr only from version 2.41. */
    private static final Map<String, SystemCalls> CALLS_BY_PLATFORM =
            Map.of("Linux amd64", new SystemCalls(315, 314), "Linux aarch64", new SystemCalls(275, 274));

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long POLICY_OFFSET = 4;
    private static final long RUNTIME_OFFSET = 24;

    private static final int SCHED_OTHER = 0;

    private TimeSlices() {}

    /** Returns false on another platform, for a thread with another policy, or if the kernel refuses. */
    @SuppressWarnings("restricted")
    public static boolean trySetSlice(long threadId, Duration slice) {
        SystemCalls calls = CALLS_BY_PLATFORM.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (calls == null) {
            return false;
        }
        Linker linker = Linker.nativeLinker();
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if ((long) syscall.invokeExact(calls.getAttributes(), threadId, attributes, ATTRIBUTES_BYTES, 0L) != 0
                    || attributes.get(JAVA_INT, POLICY_OFFSET) != SCHED_OTHER) {
                return false;
            }
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
            return (long) syscall.invokeExact(calls.setAttributes(), threadId, attributes, 0L, 0L) == 0;
        } catch (Throwable exception) {
            throw new IllegalStateException("cannot set the time slice of threadId=" + threadId, exception);
        }
    }
}
