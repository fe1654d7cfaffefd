package com.saltmarsh.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Instant;

/** Reads when 64-bit Linux received a socket's first unread byte. See socket(7). One thread uses an instance. */
public final class ReceiveTimestamps {
    /** The level and the name of the socket option that enables timestamps. An accepted socket inherits it. */
    public static final int SOL_SOCKET = 1;

    public static final int SO_TIMESTAMPNS = 35;

    private static final int MSG_PEEK = 0x2;
    private static final int MSG_DONTWAIT = 0x40;

    /** The offset of {@code msg_controllen} in {@code struct msghdr}. */
    private static final long CONTROL_LENGTH_OFFSET = 40;

    /** The control message is a {@code struct cmsghdr} and a {@code struct timespec}. */
    private static final long CONTROL_BYTES = 32;

    private static final long SECONDS_OFFSET = 16;
    private static final long NANOS_OFFSET = 24;

    @SuppressWarnings("restricted")
    private static final MethodHandle RECVMSG = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("recvmsg"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));

    private final MemorySegment control;
    private final MemorySegment message;

    public ReceiveTimestamps() {
        Arena arena = Arena.ofAuto();
        MemorySegment ioVector = arena.allocateFrom(JAVA_LONG, arena.allocate(1).address(), 1);
        control = arena.allocate(CONTROL_BYTES, Long.BYTES);
        // msg_name, msg_namelen, msg_iov, msg_iovlen, msg_control, msg_controllen, msg_flags
        message = arena.allocateFrom(JAVA_LONG, 0, 0, ioVector.address(), 1, control.address(), CONTROL_BYTES, 0);
    }

    /** Returns how long the first unread byte has waited, or 0 if there is none or it has no timestamp. */
    public long peekAgeNanos(int descriptor) {
        message.set(JAVA_LONG, CONTROL_LENGTH_OFFSET, CONTROL_BYTES);
        long byteCount;
        try {
            byteCount = (long) RECVMSG.invokeExact(descriptor, message.address(), MSG_PEEK | MSG_DONTWAIT);
        } catch (Throwable exception) {
            throw new IllegalStateException("cannot call recvmsg on descriptor=" + descriptor, exception);
        }
        if (byteCount <= 0 || message.get(JAVA_LONG, CONTROL_LENGTH_OFFSET) != CONTROL_BYTES) {
            return 0;
        }
        // The timestamp is wall time, so a clock step misdates the bytes that are unread at that moment.
        Instant now = Instant.now();
        long seconds = now.getEpochSecond() - control.get(JAVA_LONG, SECONDS_OFFSET);
        return Math.max(0, seconds * 1_000_000_000 + now.getNano() - control.get(JAVA_LONG, NANOS_OFFSET));
    }
}
