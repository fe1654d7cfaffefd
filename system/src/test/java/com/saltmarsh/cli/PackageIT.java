package com.saltmarsh.cli;

import static com.saltmarsh.cli.CommandRun.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackageIT {
    @Test
    void runsDemoFromUnpackedArchiveThroughSymlink(@TempDir Path directory) throws Exception {
        String archive = runProcess(Map.of(), "../bin/package")
                .expectSuccess()
                .lines()
                .toList()
                .getLast();
        Path root = Files.createDirectory(directory.resolve("path with spaces"));
        runProcess(Map.of(), "tar", "-xzf", archive, "--strip-components=1", "-C", root)
                .expectSuccess();
        Path link = Files.createSymbolicLink(directory.resolve("saltmarsh"), root.resolve("bin/saltmarsh"));

        CommandRun demo = runProcess(Map.of(), link, "demo");

        assertThat(demo.expectSuccess()).contains("P1", "P2", "P3", "P4", "P5", "verdict=valid");
        assertThat(demo.errors()).contains("Killed bidder-0");
        assertThat(root.resolve("cache/gateway.aot")).isNotEmptyFile();
        assertThat(root.resolve("cache/bidder.aot")).isNotEmptyFile();
    }
}
