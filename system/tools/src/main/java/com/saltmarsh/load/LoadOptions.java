package com.saltmarsh.load;

import static com.saltmarsh.load.workload.WorkloadSpec.requireRange;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * How one generator sends its part of a workload.
 *
 * @param generatorIndex generator 0 also imports the campaigns, applies the edits and polls spend
 * @param startTime common to all generators of a run; null starts a single generator as soon as it is ready
 * @param warmupSeconds the first seconds, which are recorded and verified but left out of the summary
 * @param threadCount the number of event loops; 0 derives it from the rate
 * @param pinsCpus see {@link SenderPlacement}
 * @param gatewaySkew see {@link com.saltmarsh.load.workload.GatewayWeights}
 * @param responseTimeout long by default, because the bid of a gateway that resumes after a pause is still charged
 * @param settleTimeout how long the final poll waits for reports that are current and show no money in doubt
 */
public record LoadOptions(
        int generatorIndex,
        @Nullable Instant startTime,
        int warmupSeconds,
        int threadCount,
        boolean pinsCpus,
        ConnectionOptions connections,
        double gatewaySkew,
        Routing routing,
        Duration responseTimeout,
        Duration settleTimeout) {

    public static final LoadOptions DEFAULTS = createForSingleGenerator(0, Routing.FAILOVER, Duration.ofSeconds(30));

    public LoadOptions {
        requireRange("threadCount", threadCount, 0, 256);
        requireRange("gatewaySkew", gatewaySkew, 0, 10);
        requireRange("responseTimeoutMillis", responseTimeout.toMillis(), 10, 300_000);
    }

    /** Returns the options of a run's only generator, which starts when it is ready and loads all gateways evenly. */
    public static LoadOptions createForSingleGenerator(int warmupSeconds, Routing routing, Duration responseTimeout) {
        return new LoadOptions(
                0,
                null,
                warmupSeconds,
                0,
                /* pinsCpus= */ false,
                ConnectionOptions.DEFAULTS,
                0,
                routing,
                responseTimeout,
                Duration.ofSeconds(15));
    }

    public LoadOptions withConnections(ConnectionOptions newConnections) {
        return createCopy(pinsCpus, newConnections);
    }

    public LoadOptions withPinnedCpus() {
        return createCopy(/* newPinsCpus= */ true, connections);
    }

    private LoadOptions createCopy(boolean newPinsCpus, ConnectionOptions newConnections) {
        return new LoadOptions(
                generatorIndex,
                startTime,
                warmupSeconds,
                threadCount,
                newPinsCpus,
                newConnections,
                gatewaySkew,
                routing,
                responseTimeout,
                settleTimeout);
    }
}
