package com.saltmarsh.cluster;

import com.saltmarsh.process.JvmCommand;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.input.ReversedLinesFileReader;

/** Starts, probes and stops the operating system processes of nodes on this machine. */
final class NodeProcesses {
    static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
    private static final int PROBE_TIMEOUT_MILLIS = 1000;
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    private NodeProcesses() {}

    /** Runs {@code saltmarsh wallet format} for the first replica of a new cluster. */
    static void formatWallet(ClusterNode wallet, List<String> raftAddresses, Path secretsDirectory) throws IOException {
        List<String> command = new ArrayList<>(JvmCommand.createCommand("wallet"));
        command.addAll(List.of(
                "format",
                "--data-dir",
                wallet.dataDir(),
                "--replicas",
                String.join(",", raftAddresses),
                "--secrets-dir",
                secretsDirectory.toString()));
        runToCompletion(command, "saltmarsh wallet format failed");
    }

    /** Throws unless the JVM and the node can parse {@code nodeCommand}. It starts no node. */
    static void checkOptions(NodeRole role, List<String> nodeCommand) throws IOException {
        List<String> command = new ArrayList<>(nodeCommand);
        command.add("--version");
        runToCompletion(
                command, "a %s cannot start with these options, so they were not stored".formatted(role.getLabel()));
    }

    private static void runToCompletion(List<String> command, String failureMessage) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = process.inputReader().readAllAsString();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(failureMessage + ": " + output.strip());
        }
    }

    /** Starts a node that shares no file descriptor with this process and, on Linux, no session. */
    static Process startProcess(ClusterNode node) throws IOException {
        Files.createDirectories(node.getLogFile().getParent());
        List<String> command = new ArrayList<>(node.command());
        if (Files.isExecutable(SETSID)) {
            // A child is never a process group leader, so setsid does not fork and the pid is the JVM's.
            command.addFirst(SETSID.toString());
        }
        return new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(node.getLogFile().toFile()))
                .redirectErrorStream(true)
                .start();
    }

    /** Sends SIGTERM, then SIGKILL after the drain timeout. */
    static void stopProcesses(List<ClusterNode> nodes, Consumer<String> progress)
            throws IOException, InterruptedException {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
        List<ClusterNode> runningNodes = awaitExit(nodes);
        killProcesses(runningNodes);
        runningNodes.forEach(node -> progress.accept(node.name() + " did not exit after SIGTERM, and was killed"));
    }

    static void killProcesses(List<ClusterNode> nodes) throws IOException, InterruptedException {
        nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        List<ClusterNode> runningNodes = awaitExit(nodes);
        if (!runningNodes.isEmpty()) {
            throw new IOException(runningNodes.getFirst().name() + " is still running after SIGKILL");
        }
    }

    static boolean isReady(ClusterNode node) {
        return probeEndpoint(node, "/readyz");
    }

    static boolean isHealthy(ClusterNode node) {
        return probeEndpoint(node, "/healthz");
    }

    private static boolean probeEndpoint(ClusterNode node, String path) {
        try {
            var connection = (HttpURLConnection)
                    URI.create(node.httpUrl() + path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
            connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException _) {
            return false;
        }
    }

    static String readLogTail(ClusterNode node) throws IOException {
        try (var reader = ReversedLinesFileReader.builder()
                .setPath(node.getLogFile())
                .setCharset(StandardCharsets.UTF_8)
                .get()) {
            return "%s ends with:%n%s"
                    .formatted(node.getLogFile(), reader.toString(12).stripTrailing());
        }
    }

    /** Returns the nodes that are still running after the drain timeout. */
    private static List<ClusterNode> awaitExit(List<ClusterNode> nodes) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        List<ClusterNode> runningNodes = new ArrayList<>(nodes);
        while (!runningNodes.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_INTERVAL);
            runningNodes.removeIf(node -> node.findProcess().isEmpty());
        }
        return runningNodes;
    }
}
