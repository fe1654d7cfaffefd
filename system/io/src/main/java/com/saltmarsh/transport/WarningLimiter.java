package com.saltmarsh.transport;

import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Admits one warning per cause and minute, because a refused client dials again several times per second. Thread-safe. */
final class WarningLimiter {
    static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A cause can contain text from the peer, so the number of causes needs a limit too. */
    static final int MAX_CAUSES_PER_INTERVAL = 32;

    private final LongSupplier nanoClock;
    private final Set<String> admittedCauses = new HashSet<>();
    private long intervalStartNanos;
    private long suppressedCount;

    WarningLimiter(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        intervalStartNanos = nanoClock.getAsLong();
    }

    /** Returns the number of warnings suppressed since the last admitted one, or nothing if this one is suppressed. */
    synchronized OptionalLong tryAdmitWarning(String cause) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
            intervalStartNanos = nowNanos;
            admittedCauses.clear();
        }
        if (admittedCauses.size() == MAX_CAUSES_PER_INTERVAL || !admittedCauses.add(cause)) {
            suppressedCount++;
            return OptionalLong.empty();
        }
        long count = suppressedCount;
        suppressedCount = 0;
        return OptionalLong.of(count);
    }
}
