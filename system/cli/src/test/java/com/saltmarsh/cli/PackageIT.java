package com.saltmarsh.cli;

import static com.saltmarsh.cli.CommandRun.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackageIT {
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)#]+)");

    @Test
    void runsDemoFromUnpackedArchiveThroughSymlink(@TempDir Path directory) throws Exception {
        String archive = runProcess(Map.of(), "../../bin/package")
                .expectSuccess()
                .lines()
                .toList()
                .getLast();
        Path root = Files.createDirectory(directory.resolve("path with spaces"));
        runProcess(Map.of(), "tar", "-xzf", archive, "--strip-components=1", "-C", root)
                .expectSuccess();
        Path link = Files.createSymbolicLink(directory.resolve("saltmarsh"), root.resolve("bin/saltmarsh"));

        assertThat(listDeadLinks(root)).isEmpty();

        CommandRun demo = runProcess(Map.of(), link, "demo");

        assertThat(demo.expectSuccess())
                .contains("P1", "P2", "P3", "P4", "P5", "P6 daily limit   PASSED", "verdict=valid");
        assertThat(demo.errors()).contains("Killed bidder-0");
        assertThat(root.resolve("cache/gateway.aot")).isNotEmptyFile();
        assertThat(root.resolve("cache/bidder.aot")).isNotEmptyFile();
    }

    private static List<String> listDeadLinks(Path root) throws IOException {
        List<String> links = new ArrayList<>();
        for (File page : FileUtils.listFiles(root.toFile(), new String[] {"md"}, /* recursive= */ true)) {
            RELATIVE_LINK
                    .matcher(Files.readString(page.toPath()))
                    .results()
                    .forEach(link -> links.add(
                            page.toPath().resolveSibling(link.group(1)).toString()));
        }
        assertThat(links).hasSizeGreaterThan(50);
        return links.stream().filter(link -> !Files.exists(Path.of(link))).toList();
    }
}
