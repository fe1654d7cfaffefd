package com.saltmarsh.node;

import com.saltmarsh.protocol.Timeouts;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The command-line form of {@link Timeouts}. */
public final class TimeoutOptions {
    private static final String SUFFIX = " Use the same value on every node. Default: ${DEFAULT-VALUE}.";

    @Option(
            names = "--lease-ttl-ms",
            paramLabel = "MS",
            description = "How long a cell bids without contact with the wallet." + SUFFIX)
    private long leaseTtlMillis = Timeouts.DEFAULT.leaseTtl().toMillis();

    @Option(
            names = "--fence-timeout-ms",
            paramLabel = "MS",
            description = "The silence after which the wallet may fence a cell." + SUFFIX)
    private long fenceTimeoutMillis = Timeouts.DEFAULT.fenceTimeout().toMillis();

    @Option(
            names = "--stream-timeout-ms",
            paramLabel = "MS",
            description = "The silence after which a gateway and a bidder end their stream." + SUFFIX)
    private long streamTimeoutMillis = Timeouts.DEFAULT.streamTimeout().toMillis();

    public Timeouts toTimeouts() {
        return new Timeouts(
                Duration.ofMillis(leaseTtlMillis),
                Duration.ofMillis(fenceTimeoutMillis),
                Duration.ofMillis(streamTimeoutMillis));
    }
}
