package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.LeaseTerms;
import java.time.Duration;

/**
 * The settings of a gateway.
 *
 * @param deadline the longest time from a request's arrival to its answer
 */
public record CellConfig(LeaseTerms terms, Duration deadline, Timeouts timeouts) {
    /** A recall takes a tick, an urgent report and its commit, about 25 ms, and may use half of the deadline. */
    boolean canAwaitRecall() {
        return deadline.toMillis() >= 50;
    }
}
