package com.saltmarsh.load;

import java.time.Instant;

/** Observes a run. The methods run on the thread that schedules requests, so they must not block. */
@FunctionalInterface
public interface LoadListener {
    /** Receives one line for each step of the preparation, and one for each second of traffic. */
    void onProgress(String line);

    /** Called shortly before the first request, which is due at {@code startTime}. */
    default void onStart(Instant startTime) {}
}
