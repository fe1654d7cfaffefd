package com.saltmarsh.os;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The file descriptor table of this process. */
public final class FileDescriptors {
    private static final int NON_CONNECTION_COUNT = 512;

    /** A port closes further connections at once. Without a free file descriptor, a log would fail for good. */
    public static final long MAX_CONNECTIONS = Math.max(getLimit() - NON_CONNECTION_COUNT, getLimit() / 2);

    private static final long MAX_RESERVED_COUNT = 65_536;
    private static final long STANDARD_ERROR = 2;
    private static final long F_DUPFD_CLOEXEC = 1030;
    private static final long SEEK_END = 2;

    private FileDescriptors() {}

    public static long getLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    /** Moves the offset of {@code descriptor} to the end of its file. Has no effect on a pipe or a terminal. */
    public static void seekToEnd(int descriptor) {
        SystemCall.LSEEK.invoke(descriptor, 0, SEEK_END);
    }

    /** Grows the table now. Otherwise each doubling blocks the thread that accepts a connection for 15 to 35 ms. */
    public static void growTable() {
        long descriptor =
                SystemCall.FCNTL.invoke(STANDARD_ERROR, F_DUPFD_CLOEXEC, Math.min(getLimit(), MAX_RESERVED_COUNT) - 1);
        if (descriptor != SystemCall.FAILURE) {
            SystemCall.CLOSE.invoke(descriptor);
        }
    }
}
