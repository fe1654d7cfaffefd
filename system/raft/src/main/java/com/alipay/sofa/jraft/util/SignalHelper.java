package com.alipay.sofa.jraft.util;

/**
 * Precedes JRaft's class of this name on the class path, because JRaft has no setting that stops it from handling
 * SIGUSR2. HotSpot needs that signal to suspend threads for Flight Recorder. See {@code journal/raft-library.md}.
 */
public final class SignalHelper {
    private SignalHelper() {}

    /** If this is false, JRaft calls no other method of the class. */
    public static boolean supportSignal() {
        return false;
    }
}
