package com.saltmarsh.load;

import com.saltmarsh.load.record.RecordWriter;
import com.saltmarsh.load.record.RunHeader;
import com.saltmarsh.load.workload.Phase;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.transport.ServerSocket;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends to a {@link WarmUpServer} in rounds of one second until the JIT compiler is idle, so that the system under test
 * can be measured from a cold start.
 */
final class GeneratorWarmUp {
    private static final int MAX_RATE = 25_000;
    /** A light load is not delayed by compilation, so it gets few rounds. */
    private static final int RATE_PER_ROUND = 1_250;
    /** A slow machine ends its warm-up this early, rather than miss the common start time. */
    private static final int START_MARGIN_SECONDS = 8;

    private static final int IDLE_COMPILATION_MILLIS = 60;
    /** Compiled code outlives a run, so later runs in the same JVM skip the warm-up. */
    private static final AtomicInteger HIGHEST_RATE = new AtomicInteger();

    private GeneratorWarmUp() {}

    static void warmUpSenders(
            int requestsPerSecond,
            List<EventLoop> loops,
            SslContext tlsContext,
            LoadListener listener,
            @Nullable Instant startTime)
            throws IOException, InterruptedException {
        int rate = Math.min(2 * requestsPerSecond, MAX_RATE);
        if (HIGHEST_RATE.getAndAccumulate(rate, Math::max) >= rate) {
            return;
        }
        int maxRoundCount = Math.ceilDiv(rate, RATE_PER_ROUND);
        listener.onProgress("Warming up the generator for at most %d s".formatted(maxRoundCount));
        WorkloadSpec spec = WorkloadSpec.createZipf(0, 1_000, rate, 1)
                .withDefaultRestrictions()
                .withPhases(Phase.createFlashCrowd(0, 1, 1));
        Workload workload = new Workload(spec);
        RecordWriter writer =
                new RecordWriter(OutputStream.nullOutputStream(), workload, new RunHeader(spec, 0, 0, 0, 0, 0));
        try (ServerSocket server = WarmUpServer.startServer(loops.getLast())) {
            String url = "http://127.0.0.1:" + server.getPort();
            List<Gateway> gateways = List.of(new Gateway(url, "warm-up"), new Gateway(url, "warm-up"));
            CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
            for (int round = 0; round < maxRoundCount; round++) {
                if (startTime != null
                        && Instant.now().plusSeconds(START_MARGIN_SECONDS).isAfter(startTime)) {
                    return;
                }
                long compilationMillis = compiler.getTotalCompilationTime();
                // Compiles the failover path too, which would otherwise deoptimize the sender at the first fault.
                gateways.getFirst().isHealthy = true;
                gateways.getLast().isHealthy = round % 2 == 1;
                new TrafficDriver(workload, LoadOptions.DEFAULTS, new RunClock(Instant.now()), loops, tlsContext)
                        .sendTraffic(() -> gateways, new BatchRecorder(writer, 0));
                if (compiler.getTotalCompilationTime() - compilationMillis < IDLE_COMPILATION_MILLIS) {
                    return;
                }
            }
        }
    }
}
