package com.saltmarsh.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The priority of this process's session. Where Linux divides CPU time among sessions ("autogroups"), a thread's nice
 * value has no effect on the nodes in other sessions. Unlike that value, a session's can be restored without privileges.
 */
public final class SessionPriority {
    private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");
    private static final int SESSION_FIELD_INDEX = 3;

    /** Linux accepts one unprivileged change in this interval, on the whole machine. */
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_LOWERING_ATTEMPTS = 3;

    private SessionPriority() {}

    /** Returns false if the session is another process's, has a priority of its own, or cannot be changed. */
    public static boolean tryLowerPriority() throws InterruptedException {
        if (!isOwnDefaultSession()) {
            return false;
        }
        for (int attempt = 0; attempt < MAX_LOWERING_ATTEMPTS; attempt++) {
            if (tryWriteNiceValue(BackgroundPriority.NICE_VALUE)) {
                return true;
            }
            Thread.sleep(RETRY_INTERVAL);
        }
        return false;
    }

    /** Undoes a successful {@link #tryLowerPriority}. */
    public static void restorePriority() throws InterruptedException {
        while (!tryWriteNiceValue(0)) {
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    private static boolean isOwnDefaultSession() {
        try {
            String status = Files.readString(Path.of("/proc/self/stat"));
            String sessionId = status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[SESSION_FIELD_INDEX];
            return Long.parseLong(sessionId) == ProcessHandle.current().pid()
                    && Files.readString(AUTOGROUP_FILE).strip().endsWith(" nice 0");
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean tryWriteNiceValue(int niceValue) {
        try {
            Files.writeString(AUTOGROUP_FILE, Integer.toString(niceValue));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
