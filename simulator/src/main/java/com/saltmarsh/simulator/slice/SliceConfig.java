package com.saltmarsh.simulator.slice;

import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;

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
        NetworkProfile network) {}
