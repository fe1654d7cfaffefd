package com.saltmarsh.protocol;

import java.util.Arrays;

/** Receives the events that an operator needs in logs and metrics. */
public interface EventListener {
    /** An event for which {@link #isAlarm} holds needs an operator. */
    enum Event {
        LEASE_OPENED(false),
        LEASE_FENCED(false),
        LEASE_CLOSED(false),
        STREAM_ENDED(false),
        INTERNAL_ERROR(true),
        LEASE_IN_DOUBT(true),
        LOG_REFUSED(true),
        INVALID_REPORT(true),
        LOG_LOST_WRITES(true),
        WALLET_REGRESSED(true),
        DUPLICATE_NAME(true);

        private final boolean alarm;

        Event(boolean alarm) {
            this.alarm = alarm;
        }

        public boolean isAlarm() {
            return alarm;
        }
    }

    void onEvent(Event event, String detail);

    /** Reports an unexpected exception that affects one request or campaign, and no money. */
    default void onFailure(String detail, RuntimeException cause) {
        onEvent(Event.INTERNAL_ERROR, detail + ": " + cause + " at " + Arrays.toString(cause.getStackTrace()));
    }
}
