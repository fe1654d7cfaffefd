package com.saltmarsh.simulator.slice;

import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Latencies.Distribution;

/** The size and the network of a {@link SliceSimulation}. */
record SliceConfig(
        long seed,
        GrantMode grantMode,
        int requestsPerSecond,
        int durationSeconds,
        int cellCount,
        int bidderCount,
        int campaignCount,
        long roundTripMicros,
        long commitMicros,
        boolean constantDelays) {
    private static final long SYNC_MICROS = 500;

    Latencies createLatencies() {
        if (constantDelays) {
            return new Latencies(_ -> roundTripMicros * 500, _ -> 0, _ -> commitMicros * 1000, _ -> 0);
        }
        return new Latencies(
                addJitter(roundTripMicros / 2),
                addJitter(SYNC_MICROS),
                addJitter(commitMicros),
                Latencies.DEFAULT.iteration());
    }

    private static Distribution addJitter(long meanMicros) {
        return Distribution.createUniform(meanMicros * 9 / 10, meanMicros * 11 / 10);
    }
}
