package com.saltmarsh.faultsuite;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminClient;
import com.saltmarsh.cluster.NodeRole;
import com.saltmarsh.load.LoadGenerator;
import com.saltmarsh.load.LoadListener;
import com.saltmarsh.load.LoadOptions;
import com.saltmarsh.load.LoadTarget;
import com.saltmarsh.load.record.History;
import com.saltmarsh.security.Scope;
import com.saltmarsh.verify.FaultEvent;
import com.saltmarsh.verify.VerificationReport;
import com.saltmarsh.verify.Verifier;
import com.saltmarsh.verify.VerifyOptions;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The process of one scenario. Its last line of output is the summary, and its exit status is 0 if it passed. */
@Command(name = "scenario")
final class ScenarioRunner implements Callable<Integer> {
    static final int VIOLATION_STATUS = 3;

    @Parameters(index = "0")
    private String name;

    @Parameters(index = "1")
    private Path directory;

    @Option(names = "--namespaces")
    private boolean hasNamespaces;

    @Option(names = "--safety-only")
    private boolean isSafetyOnly;

    @Option(names = "--node-option")
    private List<String> nodeOptions = new ArrayList<>();

    static void main(String[] arguments) {
        Thread.ofPlatform().daemon().start(ScenarioRunner::exitWithSuite);
        System.exit(new CommandLine(new ScenarioRunner()).execute(arguments));
    }

    /** Standard input is a pipe from the suite, so it ends however the suite does. */
    private static void exitWithSuite() {
        var _ = IO.readln();
        System.exit(1);
    }

    @Override
    public Integer call() throws Exception {
        Scenario scenario = Scenarios.listScenarios().stream()
                .filter(candidate -> candidate.name().equals(name))
                .map(candidate -> isSafetyOnly ? candidate.extendLoad() : candidate)
                .findFirst()
                .orElseThrow();
        Path recordFile = directory.resolve("run.record");
        Path receiptsFile = directory.resolve("receipts.ndjson");
        List<FaultEvent> events;
        JsonNode reconciliation;
        try (var cluster = new TestCluster(directory, scenario.setup(), hasNamespaces, nodeOptions)) {
            Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
            cluster.startCluster();
            events = runLoad(scenario, cluster, recordFile);
            if (scenario.setup() == Setup.DEFAULT && cluster.areAllNodesRunning()) {
                cluster.waitUntilEmbeddedBiddersServe();
            }
            Files.write(
                    directory.resolve("events.ndjson"),
                    events.stream().map(FaultEvent::formatJson).toList());
            try (AdminClient client = cluster.createAdminClient();
                    InputStream receipts = client.openStream("/v1/receipts")) {
                Files.copy(receipts, receiptsFile);
                LocalDate today = LocalDate.now(ZoneOffset.UTC);
                // The wallet refuses daily rows whose total differs from the ledger's.
                try (InputStream rows = client.openStream(
                        "/v1/spend/daily?from=%s&to=%s".formatted(today.minusDays(1), today.plusDays(2)))) {
                    Files.copy(rows, directory.resolve("daily.ndjson"));
                }
            }
            reconciliation = cluster.getJson("/v1/receipts:reconcile");
        }
        VerifyOptions defaults = VerifyOptions.DEFAULTS;
        var options = new VerifyOptions(
                events,
                receiptsFile,
                Duration.ofMillis(1),
                defaults.maxMissShare(),
                Duration.ofMillis(scenario.limits().reportMillis),
                TestCluster.DEADLINE,
                scenario.setup().witnessCount);
        VerificationReport report = Verifier.verifyRecords(List.of(recordFile), options);
        System.out.println(report.formatText());
        try (Writer writer = Files.newBufferedWriter(directory.resolve("timeline.csv"))) {
            report.timeline().writeCsv(writer);
        }
        var checker = new ScenarioChecker(scenario, History.readRecords(List.of(recordFile)), events, report);
        checker.checkSafety(reconciliation, receiptsFile);
        if (!isSafetyOnly) {
            checker.checkRecovery();
        }
        System.out.println(checker.formatSummary());
        return checker.hasPassed() ? 0 : VIOLATION_STATUS;
    }

    private List<FaultEvent> runLoad(Scenario scenario, TestCluster cluster, Path recordFile) throws Exception {
        LoadTarget target = LoadTarget.forUrls(
                cluster.getHttpUrls(NodeRole.GATEWAY),
                cluster.getSecret(Scope.BID),
                cluster.getHttpUrls(NodeRole.WALLET),
                cluster.getSecret(Scope.ADMIN));
        HttpsAuthority authority = cluster.findHttpsAuthority();
        if (authority != null) {
            target = target.withCaCertificate(authority.getAuthorityFile());
        }
        var startTime = new CompletableFuture<Instant>();
        var script = new FutureTask<>(() -> runScript(scenario, cluster, startTime.get()));
        Thread.ofPlatform().daemon().start(script);
        new LoadGenerator(scenario.createWorkload(), target, LoadOptions.DEFAULTS, new LoadListener() {
                    @Override
                    public void onProgress(String line) {
                        System.out.println(line);
                    }

                    @Override
                    public void onStart(Instant time) {
                        startTime.complete(time);
                    }
                })
                .runLoad(recordFile);
        return script.get();
    }

    private List<FaultEvent> runScript(Scenario scenario, TestCluster cluster, Instant startTime) throws Exception {
        Instant faultTime = startTime.plusSeconds(Scenario.FAULT_SECOND);
        Thread.sleep(Instant.now().until(faultTime.minusSeconds(3)));
        cluster.requireExpectedDataPath();
        Thread.sleep(Instant.now().until(faultTime.minusSeconds(1)));
        var injector = new FaultInjector(cluster);
        Thread.sleep(Instant.now().until(faultTime));
        scenario.script().injectFaults(injector);
        scenario.requireEndUnderLoad(startTime.until(Instant.now()));
        Thread.sleep(Instant.now().until(startTime.plusSeconds(scenario.durationSeconds())));
        if (injector.hasElectionFencedCell()) {
            throw new IllegalStateException("a cell was fenced, although only wallet replicas failed");
        }
        return injector.getEvents();
    }
}
