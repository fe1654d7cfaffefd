package com.saltmarsh.os;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/** The Linux system calls that the JDK does not offer. On other platforms they return {@link #FAILURE}. */
enum SystemCall {
    CLOSE(3, 57),
    LSEEK(8, 62),
    MADVISE(28, 233),
    FCNTL(72, 25),
    SETPRIORITY(141, 140),
    SCHED_SETAFFINITY(203, 122),
    SCHED_GETAFFINITY(204, 123),
    SCHED_SETATTR(314, 274),
    SCHED_GETATTR(315, 275);

    static final long FAILURE = -1;

    private final long amd64Number;
    private final long aarch64Number;

    SystemCall(long amd64Number, long aarch64Number) {
        this.amd64Number = amd64Number;
        this.aarch64Number = aarch64Number;
    }

    /** Takes up to five arguments, and returns the call's result or {@link #FAILURE}. */
    long invoke(long... arguments) {
        return switch (System.getProperty("os.name") + " " + System.getProperty("os.arch")) {
            case "Linux amd64" -> invokeNumber(amd64Number, arguments);
            case "Linux aarch64" -> invokeNumber(aarch64Number, arguments);
            default -> FAILURE;
        };
    }

    @SuppressWarnings("restricted")
    private long invokeNumber(long number, long[] arguments) {
        Linker linker = Linker.nativeLinker();
        MethodHandle syscall = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("syscall"),
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        long[] values = Arrays.copyOf(arguments, 5);
        try {
            return (long) syscall.invokeExact(number, values[0], values[1], values[2], values[3], values[4]);
        } catch (Throwable exception) {
            throw new IllegalStateException("cannot invoke systemCall=" + this, exception);
        }
    }
}
