package com.saltmarsh.protocol;

/** Receives the events that an operator needs in logs and metrics. */
public interface EventListener {
    /** An event for which {@link #isAlarm} holds needs an operator. */
    enum Event {
        LEASE_OPENED(false),
        LEASE_FENCED(false),
        LEASE_CLOSED(false),
        STREAM_ENDED(false),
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
}
