package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.load.LoadGenerator;
import com.saltmarsh.load.LoadOptions;
import com.saltmarsh.load.LoadSummary;
import com.saltmarsh.load.LoadTarget;
import com.saltmarsh.load.Routing;
import com.saltmarsh.load.workload.Workload;
import com.saltmarsh.load.workload.WorkloadSpec;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import com.saltmarsh.verify.Check;
import com.saltmarsh.verify.VerificationReport;
import com.saltmarsh.verify.Verifier;
import com.saltmarsh.verify.VerifyOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The windows of one running system under one client. */
final class Series {
    private static final int START_RATE_PER_CPU = 6000;
    private static final int SEARCH_WINDOW_SECONDS = 3;
    private static final int RATE_RESOLUTION = 1000;

    final ProcessGroup processes;

    private final ComparisonOptions options;
    private final SystemSpec spec;
    private final SystemUnderTest system;
    private final Traffic traffic;
    private final Client client;
    private int saturationRate;

    Series(
            ComparisonOptions options,
            SystemSpec spec,
            ProcessGroup processes,
            SystemUnderTest system,
            Traffic traffic,
            Client client) {
        this.options = options;
        this.spec = spec;
        this.processes = processes;
        this.system = system;
        this.traffic = traffic;
        this.client = client;
        saturationRate = spec.saturationRate;
    }

    static Workload createWorkload(ComparisonOptions options, Traffic traffic, int rate, int seconds) {
        return new Workload(WorkloadSpec.createZipf(options.seed, options.campaignCount, rate, seconds)
                .withTraffic(traffic)
                .withRestrictions(options.restrictedShare, options.restrictedShare)
                .withRevision(options.workloadRevision));
    }

    /** Warms up the system, and finds its saturation rate unless that is given. */
    void prepareSweep() throws IOException, InterruptedException {
        int startRate = saturationRate > 0 ? saturationRate / 2 : START_RATE_PER_CPU * options.systemCpus.size();
        measureWindow(0, startRate, options.warmUpSeconds, null);
        if (saturationRate == 0) {
            saturationRate = SaturationSearch.findRate(
                    startRate,
                    rate -> measureWindow(0, rate, SEARCH_WINDOW_SECONDS, null).getGoodput());
        }
    }

    /** Returns a task for each window that verifies it. Verification takes CPU time, and so must wait for all windows. */
    List<Supplier<Window>> measureSweep(int round) throws IOException, InterruptedException {
        List<Supplier<Window>> verifications = new ArrayList<>();
        for (double factor : spec.rateFactors) {
            Path recordFile =
                    processes.directory.resolve("%s-%d-%d.record".formatted(client, round, verifications.size()));
            Window window = measureWindow(round, (int) (factor * saturationRate), options.windowSeconds, recordFile);
            verifications.add(() -> spec.kind.hasAuctions() ? verifyWindow(window, recordFile) : window);
        }
        return verifications;
    }

    private Window measureWindow(int round, int rate, int seconds, @Nullable Path recordFile)
            throws IOException, InterruptedException {
        int roundedRate = Math.max(1, Math.round((float) rate / RATE_RESOLUTION)) * RATE_RESOLUTION;
        LoadTarget target = system.getTarget().withProcessRoles(processes.getRoles());
        LoadOptions loadOptions = LoadOptions.createForSingleGenerator(1, Routing.FIXED, Duration.ofSeconds(2))
                .withPinnedCpus()
                .withConnections(client.createOptions(options.getLoopCount(spec)));
        LoadSummary summary = new LoadGenerator(
                        createWorkload(options, traffic, roundedRate, seconds + 1), target, loadOptions, _ -> {})
                .runLoad(recordFile);
        processes.checkAlive();
        system.restoreBudgets();
        String name = spec.label + (client == Client.LIFO ? "" : "/" + Window.formatName(client));
        var window = new Window(name, traffic, round, summary, summary.goodputPerSecond() / roundedRate, 0);
        System.err.println("Unverified: " + window.formatRow());
        return window;
    }

    private static Window verifyWindow(Window window, Path recordFile) {
        VerificationReport report;
        try {
            report = Verifier.verifyRecords(List.of(recordFile), VerifyOptions.DEFAULTS);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        long violationCount = 0;
        for (Check check : List.of(report.getCheck(Check.Name.ANSWERS), report.getCheck(Check.Name.P1))) {
            violationCount += check.violationCount();
            check.examples().forEach(System.err::println);
        }
        return new Window(
                window.series(),
                window.traffic(),
                window.round(),
                window.summary(),
                report.goodShare(),
                violationCount);
    }
}
