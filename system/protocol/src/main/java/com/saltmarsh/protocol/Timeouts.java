package com.saltmarsh.protocol;

import java.time.Duration;
import java.util.List;

/**
 * The failure-detection timeouts. Every node of a cluster uses the same values.
 *
 * @param leaseTtl how long a cell bids after it requested its last successful renewal
 * @param fenceTimeout the silence after which the wallet may fence a cell lease
 * @param streamTimeout the silence after which either end stops a stream
 */
public record Timeouts(Duration leaseTtl, Duration fenceTimeout, Duration streamTimeout) {
    /** The interval of stream heartbeats and of an idle cell's reports. */
    public static final long HEARTBEAT_NANOS = 100_000_000;
    /** The interval of periodic work on every node. */
    public static final long TICK_NANOS = 10_000_000;

    public static final Timeouts DEFAULT =
            new Timeouts(Duration.ofSeconds(10), Duration.ofMillis(750), Duration.ofSeconds(1));

    public Timeouts {
        for (Duration timeout : List.of(fenceTimeout, streamTimeout)) {
            if (timeout.toNanos() < 3 * HEARTBEAT_NANOS || timeout.compareTo(leaseTtl) > 0) {
                throw new IllegalArgumentException(
                        "fenceTimeout=%d ms and streamTimeout=%d ms must be between 300 ms and leaseTtl=%d ms"
                                .formatted(fenceTimeout.toMillis(), streamTimeout.toMillis(), leaseTtl.toMillis()));
            }
        }
    }
}
