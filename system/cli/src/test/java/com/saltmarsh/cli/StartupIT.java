package com.saltmarsh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.saltmarsh.node.bidder.IncarnationFile;
import com.saltmarsh.process.JvmCommand;
import com.saltmarsh.process.LoopbackPorts;
import com.saltmarsh.raft.ClusterIdentity;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.security.SecretsDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartupIT {
    @TempDir
    Path directory;

    @Test
    void flightRecorderSamplesAWallet() throws Exception {
        Path recording = directory.resolve("wallet.jfr");
        Process process = new ProcessBuilder(createCommand(
                        "wallet", "-XX:StartFlightRecording:jdk.ExecutionSample#period=1ms,filename=" + recording))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(process.inputReader().lines().anyMatch(line -> line.contains("Started name=")))
                    .isTrue();
            CommandRun.runProcess(
                            Map.of(),
                            Path.of(System.getProperty("java.home"), "bin", "jcmd"),
                            process.pid(),
                            "JFR.stop",
                            "name=1")
                    .expectSuccess();
        } finally {
            process.destroyForcibly().waitFor();
        }

        // The warm-up follows the start of JRaft.
        assertThat(RecordingFile.readAllEvents(recording).stream()
                        .filter(event -> event.getEventType().getName().equals("jdk.ExecutionSample")
                                && event.getStackTrace() != null)
                        .flatMap(event -> event.getStackTrace().getFrames().stream())
                        .map(frame -> frame.getMethod().getName())
                        .distinct())
                .contains("warmWallet");
    }

    @Test
    void gatewayCollectsTouchedHeapBeforeItsStartEnds() throws Exception {
        List<String> command = createCommand("gateway", "-Xlog:gc");
        command.add("--warm-up-ms=1");
        assertThat(readStartLog(command)).anyMatch(line -> line.contains("(System.gc())") && line.contains("->"));
    }

    @Test
    void gatewayRunsEveryWarmUpStageAfterItsDuration() throws Exception {
        List<String> command = createCommand("gateway", "-XX:TieredStopAtLevel=1");
        command.add("--warm-up-ms=1");
        assertThat(readStartLog(command)).anyMatch(line -> line.contains("Warmed up with roundCount=7"));
    }

    @Test
    void crashedBidderEndsWarmUpIfThereIsNoLeader() throws Exception {
        List<String> command = createCommand("bidder", "-XX:TieredStopAtLevel=1");
        command.add("--warm-up-ms=20000");
        new IncarnationFile(PrivateFiles.createDirectory(directory.resolve("data"))).writeIncarnation(1);
        assertThat(readStartLog(command)).anyMatch(line -> line.contains("Ending the warm-up early"));
    }

    @Test
    void crashedGatewayEndsWarmUpIfThereIsNoLeader() throws Exception {
        List<String> command = createCommand("gateway", "-XX:TieredStopAtLevel=1");
        command.add("--warm-up-ms=4000");
        assertThat(readStartLog(command)).noneMatch(line -> line.contains("Ending the warm-up early"));

        // The first process was killed.
        command.set(command.size() - 1, "--warm-up-ms=20000");
        assertThat(readStartLog(command)).anyMatch(line -> line.contains("Ending the warm-up early"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"wallet", "gateway", "bidder"})
    void namesANoexecTemporaryDirectoryInOneLine(String role) throws IOException {
        Path mountPoint = Files.createDirectory(directory.resolve("tmp"));
        List<String> command = new ArrayList<>(List.of(
                "env",
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-ec",
                "mount -t tmpfs -o noexec tmp \"$0\"; exec \"$@\"",
                mountPoint.toString()));
        assumeTrue(CommandRun.runProcess(Map.of(), command.toArray()).exitStatus() == 0, "needs a mount namespace");
        command.addAll(createCommand(role, "-Djava.io.tmpdir=" + mountPoint));

        assertThat(CommandRun.runProcess(Map.of(), command.toArray()).expectFailure())
                .hasLineCount(1)
                .contains("java.io.tmpdir=" + mountPoint + " is mounted noexec");
    }

    @Test
    void refusesMiscompilingJvmOption() throws Exception {
        assertThat(readStartLog(createCommand("bidder", "-XX:+ReduceAllocationMerges")))
                .singleElement()
                .asString()
                .contains("ReduceAllocationMerges=true");
    }

    private static List<String> readStartLog(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try {
            return process.inputReader()
                    .lines()
                    .takeWhile(line -> !line.contains("Started name="))
                    .toList();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private List<String> createCommand(String role, String jvmOption) throws IOException {
        Path secretsDirectory = directory.resolve("secrets");
        Path dataDirectory = directory.resolve("data");
        SecretsDirectory.initialize(secretsDirectory);
        int port = LoopbackPorts.reserveRange();
        List<String> command = new ArrayList<>(JvmCommand.createCommand(role));
        command.add(command.indexOf("-cp"), jvmOption);
        command.addAll(List.of(
                "--name=node",
                "--data-dir=" + dataDirectory,
                "--secrets-dir=" + secretsDirectory,
                "--http-port=" + port));
        String address = "127.0.0.1:" + (port + 2);
        if (role.equals("wallet")) {
            ClusterIdentity.format(dataDirectory, List.of(address));
            command.addAll(List.of("--raft-port=" + (port + 2), "--replicas=" + address));
        } else {
            command.add("--wallets=" + address);
        }
        return command;
    }
}
