package com.saltmarsh.os;

/**
 * The priority of the JVM's optimizing compiler, which needs seconds of CPU time at a start. On a host with many
 * bidders, it would otherwise delay bids and Raft heartbeats. A starved compiler can block its own event loop, which hedging
 * covers only for a bidder. The first-tier compiler keeps its priority, or a starting bidder on a busy host would
 * interpret its code. See journal/stalls.md and journal/start.md.
 */
public final class CompilerPriority {

    private CompilerPriority() {}

    /** Has an effect only on Linux, where each thread has a nice value. */
    public static void lowerPriority() {
        for (NativeThread thread : NativeThread.listThreads()) {
            if (thread.name().startsWith("C2 Compiler")) {
                BackgroundPriority.lowerThread(thread.id());
            }
        }
    }
}
