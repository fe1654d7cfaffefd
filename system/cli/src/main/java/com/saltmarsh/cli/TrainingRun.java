package com.saltmarsh.cli;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.NodeOptions;
import com.saltmarsh.node.NodeProcess;
import com.saltmarsh.node.warmup.WarmUp;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.security.SecretsDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;

/** The run from which {@code bin/update-aot-cache} records a role's classes and profiles. It joins no real cluster. */
public final class TrainingRun {
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(2);

    /** Enough for the optimizing compiler, also on a slow machine. A node then compiles the same methods at once. */
    private static final int BIDDER_ROUND_COUNT = 60;

    /** JDK 25 stores no profiles under ZGC, so gateways and wallets only have to load their classes. */
    private static final int CLASS_LOADING_ROUND_COUNT = 4;

    private TrainingRun() {}

    /** The arguments are the role, and a temporary directory. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        String role = arguments[0];
        Path directory = Path.of(arguments[1]);

        Path secretsDirectory = directory.resolve("secrets");
        SecretsDirectory.initialize(secretsDirectory);
        var cluster = new TrainingCluster(directory, secretsDirectory);
        if (role.equals("wallet")) {
            cluster.runRounds(CLASS_LOADING_ROUND_COUNT);
        } else {
            runWarmUp(role, directory, secretsDirectory);
            cluster.startIsolatedNode(role);
        }
        // An exit would drain the temporary nodes.
        Runtime.getRuntime().halt(0);
    }

    private static void runWarmUp(String role, Path directory, Path secretsDirectory)
            throws IOException, InterruptedException {
        NodeOptions options = CommandLine.populateCommand(
                new NodeOptions(),
                "--name=training",
                "--http-port=0",
                "--data-dir=" + directory.resolve("data"),
                "--secrets-dir=" + secretsDirectory);
        NodeProcess process = NodeProcess.start(options, /* offersHttp2= */ true);
        NodeContext context = NodeContext.create(process, "training", List.of());
        var _ = new HealthEndpoints(process.getRegistry(), () -> true).createResponse("/metrics");

        if (role.equals("gateway")) {
            new WarmUp(WARM_UP_DURATION, CLASS_LOADING_ROUND_COUNT)
                    .warmGateway(context, process, Durability.LOCAL, /* embedsBidder= */ true, () -> false);
        } else {
            new WarmUp(WARM_UP_DURATION, BIDDER_ROUND_COUNT).warmBidder(context, /* pricerJar= */ null, () -> false);
        }
    }
}
