package com.saltmarsh.protocol.cell;

/** Admits on average at most one send per interval. After a pause, {@code burstSize} sends may follow each other at once. */
final class SendPacer {
    private final long intervalNanos;
    private final int burstSize;
    private boolean hasSent;
    private long nextSendNanos;

    SendPacer(long intervalNanos, int burstSize) {
        this.intervalNanos = intervalNanos;
        this.burstSize = burstSize;
    }

    /** Returns 0 if a send is due. */
    long getDelayNanos(long nowNanos) {
        return hasSent ? Math.max(0, nextSendNanos - nowNanos) : 0;
    }

    void recordSend(long nowNanos) {
        nextSendNanos =
                nowNanos + intervalNanos + Math.clamp(nextSendNanos - nowNanos, (1 - burstSize) * intervalNanos, 0);
        hasSent = true;
    }
}
