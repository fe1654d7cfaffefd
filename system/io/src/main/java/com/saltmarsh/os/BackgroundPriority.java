package com.saltmarsh.os;

/** The priority of work that must yield its core to the bid path. */
public final class BackgroundPriority {
    private static final int PRIO_PROCESS = 0;
    /** A tenth of the normal weight. With less, a safepoint on a busy host could wait long for the thread. */
    static final int NICE_VALUE = 10;

    private BackgroundPriority() {}

    /** Has an effect only on Linux. The thread must be a platform thread. */
    public static void lowerCurrentThread() {
        lowerThread(TimeSlices.CURRENT_THREAD);
    }

    /** Like {@link #lowerCurrentThread}, for work that must yield to event loops, but not to other background work. */
    public static void lowerCurrentThreadByHalf() {
        SystemCall.SETPRIORITY.invoke(PRIO_PROCESS, TimeSlices.CURRENT_THREAD, NICE_VALUE / 2);
    }

    static void lowerThread(long threadId) {
        SystemCall.SETPRIORITY.invoke(PRIO_PROCESS, threadId, NICE_VALUE);
    }
}
