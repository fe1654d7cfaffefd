package com.saltmarsh.protocol;

import java.time.Duration;

/** Decides when one end of a connection to a wallet replica sends a ping. It counts time in liveness checks. */
public final class PingTimer {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private static final int MAX_IDLE_PINGS_PER_CHECK = 64;
    /** A bidder that has lost the wallet is then still stopped within the default lease TTL. */
    private static final int MAX_INTERVAL = 20;

    /** It only increases, so neither end expects a ping before it is due. */
    private int interval = 2;

    private int idleCheckCount;
    private boolean hasUnansweredMessage;
    /** A message has been unanswered since the previous check. A gateway's next report always precedes that. */
    private boolean isReplyDue;

    /** Returns the interval of a replica with {@code connectionCount} connections, whose pings must not grow with the fleet. */
    public static int computeInterval(int connectionCount) {
        return Math.min(Math.ceilDiv(connectionCount, MAX_IDLE_PINGS_PER_CHECK), MAX_INTERVAL);
    }

    public int getInterval() {
        return interval;
    }

    public void raiseInterval(int checkCount) {
        interval = Math.max(interval, checkCount);
    }

    /** Follows each message and each ping that this end sends. */
    public void onSend() {
        idleCheckCount = 0;
        hasUnansweredMessage = false;
        isReplyDue = false;
    }

    public void onMessageReceived() {
        hasUnansweredMessage = true;
    }

    /** Runs one liveness check, and returns whether this end must send a ping now. */
    public boolean runCheck() {
        boolean isPingDue = isReplyDue || idleCheckCount >= interval;
        if (isPingDue) {
            onSend();
        }
        isReplyDue = hasUnansweredMessage;
        idleCheckCount++;
        return isPingDue;
    }
}
