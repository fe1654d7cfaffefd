package com.saltmarsh.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Runs deploy/haproxy.cfg with its example addresses and paths replaced. Skips the test without HAProxy. */
record Haproxy(Process process) implements AutoCloseable {
    static Haproxy start(Path directory, Map<String, String> replacementsByPattern) throws IOException {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v haproxy")
                                .start()
                                .onExit()
                                .join()
                                .exitValue()
                        == 0,
                "haproxy is not installed");
        String configuration = Files.readString(Path.of("../../deploy/haproxy.cfg"));
        for (var replacement : replacementsByPattern.entrySet()) {
            configuration = configuration.replaceAll(replacement.getKey(), replacement.getValue());
        }
        Path file = Files.writeString(directory.resolve("haproxy.cfg"), configuration);
        return new Haproxy(new ProcessBuilder("haproxy", "-db", "-f", file.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile())
                .start());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
