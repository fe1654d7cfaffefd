package com.saltmarsh.os;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Instant;

/** Reads a socket's bytes with the time at which 64-bit Linux received them. See socket(7). One thread uses an instance. */
public final class TimestampedReceiver {
    /** The level and the name of the socket option that enables timestamps. An accepted socket inherits it. */
    public static final int SOL_SOCKET = 1;

    public static final int SO_TIMESTAMPNS = 35;

    public static final int END_OF_INPUT = -1;

    private static final int MSG_DONTWAIT = 0x40;
    private static final int EAGAIN = 11;

    /** The offset of {@code msg_controllen} in {@code struct msghdr}. */
    private static final long CONTROL_LENGTH_OFFSET = 40;

    /** The control message is a {@code struct cmsghdr} and a {@code struct timespec}. */
    private static final long CONTROL_BYTES = 32;

    private static final long SECONDS_OFFSET = 16;
    private static final long NANOS_OFFSET = 24;
    private static final long ERRNO_OFFSET =
            Linker.Option.captureStateLayout().byteOffset(PathElement.groupElement("errno"));

    @SuppressWarnings("restricted")
    private static final MethodHandle RECVMSG = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("recvmsg"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT),
                    Linker.Option.captureCallState("errno"));

    private final byte[] target;
    private final MemorySegment buffer;
    private final MemorySegment control;
    private final MemorySegment message;
    private final MemorySegment callState;

    /** Each read overwrites the start of {@code target}. */
    public TimestampedReceiver(byte[] target) {
        this.target = target;
        Arena arena = Arena.ofAuto();
        buffer = arena.allocate(target.length);
        MemorySegment ioVector = arena.allocateFrom(JAVA_LONG, buffer.address(), target.length);
        control = arena.allocate(CONTROL_BYTES, Long.BYTES);
        // msg_name, msg_namelen, msg_iov, msg_iovlen, msg_control, msg_controllen, msg_flags
        message = arena.allocateFrom(JAVA_LONG, 0, 0, ioVector.address(), 1, control.address(), CONTROL_BYTES, 0);
        callState = arena.allocate(Linker.Option.captureStateLayout());
    }

    /** Returns the byte count, which is 0 if no input is available, or {@link #END_OF_INPUT}. Never blocks. */
    public int receiveBytes(int descriptor) throws IOException {
        message.set(JAVA_LONG, CONTROL_LENGTH_OFFSET, CONTROL_BYTES);
        int byteCount;
        try {
            byteCount = (int) (long) RECVMSG.invokeExact(callState, descriptor, message.address(), MSG_DONTWAIT);
        } catch (Throwable exception) {
            throw new IllegalStateException("cannot call recvmsg on descriptor=" + descriptor, exception);
        }
        if (byteCount >= 0) {
            MemorySegment.copy(buffer, JAVA_BYTE, 0, target, 0, byteCount);
            return byteCount == 0 ? END_OF_INPUT : byteCount;
        }
        int errno = callState.get(JAVA_INT, ERRNO_OFFSET);
        if (errno != EAGAIN) {
            throw new IOException("recvmsg on descriptor=%d failed with errno=%d".formatted(descriptor, errno));
        }
        return 0;
    }

    /** Returns how long ago the newest byte of the last read arrived, or 0 if it has no timestamp. */
    public long getAgeNanos() {
        if (message.get(JAVA_LONG, CONTROL_LENGTH_OFFSET) != CONTROL_BYTES) {
            return 0;
        }
        // The timestamp is wall time, so a clock step misdates the bytes that are unread at that moment.
        Instant now = Instant.now();
        long seconds = now.getEpochSecond() - control.get(JAVA_LONG, SECONDS_OFFSET);
        return Math.max(0, seconds * 1_000_000_000 + now.getNano() - control.get(JAVA_LONG, NANOS_OFFSET));
    }
}
