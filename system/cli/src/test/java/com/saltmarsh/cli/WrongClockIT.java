package com.saltmarsh.cli;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.saltmarsh.cluster.ClusterNode;
import com.saltmarsh.cluster.LocalCluster;
import com.saltmarsh.process.LoopbackPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks ledger time on real replicas, one of which runs under {@code faketime} with a wall clock that is an hour ahead. */
class WrongClockIT {
    /** Far below the wrong clock's offset, and above any delay of a busy machine. */
    private static final Duration TOLERANCE = Duration.ofMinutes(1);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final List<Process> processes = new ArrayList<>();

    @BeforeAll
    static void requireFaketime() throws IOException {
        assumeTrue(
                CommandRun.runProcess(Map.of(), "sh", "-c", "command -v faketime")
                                .exitStatus()
                        == 0,
                "faketime is not installed");
    }

    @AfterEach
    void killCluster() throws Exception {
        for (Process process : processes) {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly().waitFor();
        }
        LocalCluster.open(directory, _ -> {}).kill();
    }

    @Test
    void ignoresWrongClockOfLeaderAndOfRemovedMember() throws Exception {
        runCommand(
                "cluster up --wallets 3 --gateways 1 --bidders 0 --node-option=gateway:--warm-up-ms=0",
                "--base-port=" + LoopbackPorts.reserveRange());
        List<ClusterNode> wallets =
                LocalCluster.open(directory, _ -> {}).readManifest().nodes().subList(0, 3);
        restartOneHourAhead(wallets.get(2));
        waitUntil(this::hasClockAhead);

        transferLeadership(wallets.get(2));
        assertLedgerTimeIsRight();

        transferLeadership(wallets.get(0));
        runCommand(
                "wallet change-replicas",
                "--remove",
                getAddress(wallets.get(1)),
                "--remove",
                getAddress(wallets.get(2)));
        waitUntil(() -> readTime().path("clocks").size() == 1);
        assertLedgerTimeIsRight();
    }

    private void restartOneHourAhead(ClusterNode node) throws IOException {
        ProcessHandle previous = node.findProcess().orElseThrow();
        previous.destroyForcibly();
        waitUntil(() -> node.findProcess().isEmpty() && LoopbackPorts.isPortFree(node.getRaftPort()));
        var command = new ArrayList<>(List.of("faketime", "-m", "--exclude-monotonic", "-f", "+1h"));
        command.addAll(node.command());
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("logs/ahead.log").toFile());
        // With this workaround for old C libraries, each timed wait of a JVM returns at once.
        builder.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
        processes.add(builder.start());
    }

    private boolean hasClockAhead() {
        return readTime()
                .path("clocks")
                .valueStream()
                .anyMatch(clock -> clock.path("offset_ms").asLong() > TOLERANCE.toMillis());
    }

    /** The leader refuses a transfer until the successor has caught up. */
    private void transferLeadership(ClusterNode node) {
        waitUntil(() ->
                tryCommand("wallet transfer-leadership --to", getAddress(node)).exitStatus() == 0);
    }

    private void assertLedgerTimeIsRight() {
        Instant earliest = Instant.now().minus(TOLERANCE);
        Instant ledgerTime = Instant.parse(readTime().path("ledger_time").asText());
        assertThat(ledgerTime).isBetween(earliest, Instant.now().plus(TOLERANCE));
    }

    private JsonNode readTime() {
        try {
            return new ObjectMapper().readTree(runCommand("wallet time --json"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private String runCommand(String words, Object... arguments) {
        return tryCommand(words, arguments).expectSuccess();
    }

    private CommandRun tryCommand(String words, Object... arguments) {
        try {
            return CommandRun.runSaltmarsh(directory, words, arguments);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String getAddress(ClusterNode node) {
        return "127.0.0.1:" + node.getRaftPort();
    }
}
