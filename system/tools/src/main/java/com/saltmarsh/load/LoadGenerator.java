package com.saltmarsh.load;

import com.saltmarsh.campaign.ExclusionList;
import com.saltmarsh.load.record.RecordWriter;
import com.saltmarsh.load.record.RunHeader;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.os.FileDescriptors;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.security.Certificates;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one generator's part of a workload against the public HTTP interface, open loop, and records it. */
public final class LoadGenerator {
    private static final int REQUESTS_PER_SECOND_PER_THREAD = 15_000;

    private final Workload workload;
    private final WorkloadSpec spec;
    private final LoadTarget target;
    private final LoadOptions options;
    private final LoadListener listener;
    private final JdkSslContext adminTlsContext;
    private final SslContext tlsContext;
    private final int requestsPerSecond;
    private final boolean usesWallet;

    public LoadGenerator(Workload workload, LoadTarget target, LoadOptions options, LoadListener listener)
            throws IOException {
        this.workload = workload;
        this.target = target;
        this.options = options;
        this.listener = listener;
        spec = workload.getSpec();
        WorkloadSpec.requireRange("generatorIndex", options.generatorIndex(), 0, spec.generatorCount() - 1);
        WorkloadSpec.requireRange("warmupSeconds", options.warmupSeconds(), 0, spec.durationSeconds() - 1);
        if (spec.countSendingSeconds(options.warmupSeconds()) == 0) {
            throw new UsageException("no burst of burstSeconds=%d lies between warmupSeconds=%d and durationSeconds=%d"
                    .formatted(spec.burstSeconds(), options.warmupSeconds(), spec.durationSeconds()));
        }
        if (spec.generatorCount() > 1 && options.startTime() == null) {
            throw new UsageException("generatorCount=%d needs a common start time".formatted(spec.generatorCount()));
        }
        requestsPerSecond = workload.getRequestsPerSecond(options.generatorIndex());
        usesWallet = options.generatorIndex() == 0 && !target.walletUrls().isEmpty();
        Path caCertificate = target.caCertificate();
        SslContextBuilder tls =
                SslContextBuilder.forClient().trustManager(caCertificate == null ? null : caCertificate.toFile());
        adminTlsContext = (JdkSslContext) tls.sslProvider(SslProvider.JDK).build();
        tlsContext = tls.sslProvider(SslProvider.OPENSSL)
                .applicationProtocolConfig(options.connections().usesHttp2() ? Certificates.HTTP2_ALPN : null)
                .build();
    }

    /**
     * Imports the campaigns, sends the traffic, and waits for the final spend reports.
     *
     * @param recordFile must not exist yet; null keeps no record
     */
    public LoadSummary runLoad(@Nullable Path recordFile) throws IOException, InterruptedException {
        // Over HTTP/2, the requests of one thread share their writes.
        int requestsPerThread =
                REQUESTS_PER_SECOND_PER_THREAD * (options.connections().usesHttp2() ? 2 : 1);
        var placement = new SenderPlacement(options.pinsCpus());
        int threadCount = options.threadCount() > 0
                ? options.threadCount()
                : Math.min(Math.ceilDiv(requestsPerSecond, requestsPerThread), placement.getMaxSenderCount());
        FileDescriptors.growTable();
        EventLoopGroup group = EventLoops.createLowLatencyGroup("load", threadCount);
        try (placement;
                BlockingHttpClient httpClient = new BlockingHttpClient(adminTlsContext);
                GatewayMonitor monitor = new GatewayMonitor(target, httpClient)) {
            monitor.startMonitoring();
            try (OutputStream output = recordFile == null
                    ? OutputStream.nullOutputStream()
                    : new BufferedOutputStream(Files.newOutputStream(recordFile, StandardOpenOption.CREATE_NEW))) {
                List<EventLoop> loops =
                        Stream.generate(group::next).limit(threadCount).toList();
                placement.pinSenders(loops);
                return recordRun(loops, monitor, new WalletClient(httpClient, target), output);
            }
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private LoadSummary recordRun(
            List<EventLoop> loops, GatewayMonitor monitor, WalletClient wallet, OutputStream output)
            throws IOException, InterruptedException {
        long leaseTtlMillis = usesWallet ? wallet.fetchLeaseTtlMillis() : 0;
        Workload datedWorkload = workload;
        Instant startTime = options.startTime();
        // Paced campaigns contain the start time, so it is chosen before their import, and after the slow warm-up.
        boolean isPaced = spec.findPacingPhase().isPresent();
        boolean warmsUpFirst = isPaced && startTime == null;
        if (warmsUpFirst) {
            GeneratorWarmUp.warmUpSenders(requestsPerSecond, loops, tlsContext, listener, null);
        }
        if (isPaced) {
            startTime = Objects.requireNonNullElseGet(startTime, this::estimateReadyTime)
                    .truncatedTo(ChronoUnit.MILLIS);
            datedWorkload = new Workload(spec, startTime);
        }
        Instant biddingTime = usesWallet ? importCampaigns(wallet, datedWorkload) : Instant.now();
        if (!warmsUpFirst) {
            GeneratorWarmUp.warmUpSenders(requestsPerSecond, loops, tlsContext, listener, startTime);
        }
        RunClock clock = new RunClock(chooseStartTime(startTime, biddingTime));
        RecordWriter writer = new RecordWriter(
                output,
                datedWorkload,
                new RunHeader(
                        spec,
                        options.generatorIndex(),
                        clock.startTime.toEpochMilli(),
                        options.warmupSeconds(),
                        options.gatewaySkew(),
                        leaseTtlMillis));
        listener.onProgress("Sending %d requests/s for %d s from %s"
                .formatted(requestsPerSecond, spec.durationSeconds(), clock.startTime));
        listener.onStart(clock.startTime);

        TrafficDriver driver = new TrafficDriver(workload, options, clock, loops, tlsContext);
        BatchRecorder recorder = new BatchRecorder(writer, options.warmupSeconds());
        SpendPoller poller = new SpendPoller(wallet, workload, clock, writer);
        CpuMeter targetCpu = new CpuMeter(target.processRoles());
        CpuMeter generatorCpu = new CpuMeter(() -> Map.of(ProcessHandle.current(), "generator"));
        try (TaskGroup tasks = new TaskGroup()) {
            for (CpuMeter meter : List.of(targetCpu, generatorCpu)) {
                tasks.startTask(() -> meter.measureInterval(clock, options.warmupSeconds(), spec.durationSeconds()));
            }
            tasks.startTask(() -> reportProgress(clock, driver.statistics));
            if (usesWallet) {
                poller.startPolling(tasks, driver.statistics::getRecentWinnerId);
                new CampaignEditor(wallet, workload, clock, writer).startEditing(tasks);
            }
            driver.sendTraffic(monitor::getGateways, recorder);
            tasks.awaitTasks();
        }
        if (usesWallet) {
            listener.onProgress("Reading the final spend");
            poller.pollUntilSettled(options.settleTimeout());
        }
        writer.writeEnd();
        return recorder.createSummary(targetCpu, generatorCpu, driver.statistics.drainSendLags());
    }

    /** Allows 8 s for a small import and the wait after it, and 28 s for one of 40,000 campaigns. */
    private Instant estimateReadyTime() {
        return Instant.now()
                .plusSeconds(8 + workload.getCampaigns().size() / 2_000)
                .truncatedTo(ChronoUnit.SECONDS);
    }

    /** Returns the time by which the campaigns must bid: 2 s after a small import, 5 s after one of 40,000. */
    private Instant importCampaigns(WalletClient wallet, Workload datedWorkload)
            throws IOException, InterruptedException {
        int campaignCount = workload.getCampaigns().size();
        listener.onProgress("Importing %d campaigns with the id prefix %s".formatted(campaignCount, spec.idPrefix()));
        for (ExclusionList list : workload.getLists()) {
            wallet.putList(list);
        }
        wallet.importNewCampaigns(datedWorkload.getCampaigns());
        return Instant.now().plusMillis(2_000 + 3_000L * campaignCount / 40_000);
    }

    private static Instant chooseStartTime(@Nullable Instant startTime, Instant biddingTime) throws IOException {
        Instant readyTime = Collections.max(List.of(biddingTime, Instant.now().plus(TrafficDriver.LEAD_TIME)));
        if (startTime != null && startTime.isBefore(readyTime)) {
            throw new IOException("startTime=%s is too early: this generator is ready at %s; set a later --start-time"
                    .formatted(startTime, readyTime));
        }
        return startTime == null ? readyTime : startTime;
    }

    private void reportProgress(RunClock clock, LiveStatistics statistics) throws InterruptedException {
        for (int second = 1; second <= spec.durationSeconds(); second++) {
            clock.sleepUntil(Duration.ofSeconds(second));
            listener.onProgress("%4d/%d s  %s".formatted(second, spec.durationSeconds(), statistics.drainProgress()));
        }
    }
}
