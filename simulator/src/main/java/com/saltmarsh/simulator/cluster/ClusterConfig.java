package com.saltmarsh.simulator.cluster;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.time.Duration;
import java.util.function.LongFunction;

/**
 * The settings that all nodes of a simulated cluster share.
 *
 * @param matcherFactory creates a bidder's matcher from its incarnation
 * @param encodesMessages passes every message and command through its codec, which is slower
 */
public record ClusterConfig(
        int walletCount,
        Durability durability,
        GrantMode grantMode,
        Duration deadline,
        Timeouts timeouts,
        Latencies latencies,
        LongFunction<Matcher> matcherFactory,
        boolean encodesMessages,
        WitnessPolicy witnesses,
        boolean embedsBidder) {
    /** Creates settings without embedded bidders. */
    public ClusterConfig(
            int walletCount,
            Durability durability,
            GrantMode grantMode,
            Duration deadline,
            Timeouts timeouts,
            Latencies latencies,
            LongFunction<Matcher> matcherFactory,
            boolean encodesMessages,
            WitnessPolicy witnesses) {
        this(
                walletCount,
                durability,
                grantMode,
                deadline,
                timeouts,
                latencies,
                matcherFactory,
                encodesMessages,
                witnesses,
                /* embedsBidder= */ false);
    }
    /** Creates settings with the default witnesses, and without embedded bidders. */
    public ClusterConfig(
            int walletCount,
            Durability durability,
            GrantMode grantMode,
            Duration deadline,
            Timeouts timeouts,
            Latencies latencies,
            LongFunction<Matcher> matcherFactory,
            boolean encodesMessages) {
        this(
                walletCount,
                durability,
                grantMode,
                deadline,
                timeouts,
                latencies,
                matcherFactory,
                encodesMessages,
                WitnessPolicy.DEFAULT);
    }
}
