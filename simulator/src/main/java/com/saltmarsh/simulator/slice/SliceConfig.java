package com.saltmarsh.simulator.slice;

import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.wallet.WalletReplica;
import java.time.Duration;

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
        NetworkProfile network,
        Durability durability,
        Duration deadline,
        boolean embedsBidder,
        int minDelegatedCellCount) {
    /** Runs every auction on a standalone bidder. */
    SliceConfig(
            long seed,
            GrantMode grantMode,
            int requestsPerSecond,
            int durationSeconds,
            int cellCount,
            int bidderCount,
            int campaignCount,
            long roundTripMicros,
            long commitMicros,
            NetworkProfile network,
            Durability durability,
            Duration deadline) {
        this(
                seed,
                grantMode,
                requestsPerSecond,
                durationSeconds,
                cellCount,
                bidderCount,
                campaignCount,
                roundTripMicros,
                commitMicros,
                network,
                durability,
                deadline,
                /* embedsBidder= */ false,
                WalletReplica.MIN_DELEGATED_CELL_COUNT);
    }

    /** Uses a gateway's default durability and deadline. */
    SliceConfig(
            long seed,
            GrantMode grantMode,
            int requestsPerSecond,
            int durationSeconds,
            int cellCount,
            int bidderCount,
            int campaignCount,
            long roundTripMicros,
            long commitMicros,
            NetworkProfile network) {
        this(
                seed,
                grantMode,
                requestsPerSecond,
                durationSeconds,
                cellCount,
                bidderCount,
                campaignCount,
                roundTripMicros,
                commitMicros,
                network,
                Durability.LOCAL,
                Duration.ofMillis(10));
    }
}
