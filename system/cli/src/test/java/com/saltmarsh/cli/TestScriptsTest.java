package com.saltmarsh.cli;

import static com.saltmarsh.cli.CommandRun.runProcess;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scripts that run the tests do not hide a test that did not run. */
class TestScriptsTest {
    @TempDir
    private Path directory;

    @Test
    void listsFailedAssumptionsAndDisabledTestsButNoExpectedFailure() throws IOException {
        writeReport("""
                <testcase classname="a.Passed"/>
                <testcase classname="a.Disabled"><skipped message="needs Linux"/></testcase>
                <testcase classname="a.Aborted"><skipped>TestAbortedException: Assumption failed: needs a tool
                \tat org.junit.jupiter.api.Assumptions.assumeTrue</skipped></testcase>
                <testcase classname="a.Known"><skipped>TestAbortedException: a known issue
                \tat org.junitpioneer.jupiter.ExpectedToFailExtension.invokeAndInvertResult</skipped></testcase>
                """);

        assertThat(runProcess(Map.of(), "../../bin/list-skipped-tests", directory)
                        .expectSuccess())
                .isEqualTo("Aborted: needs a tool\nDisabled: needs Linux\n");
    }

    @Test
    void failsUnlessMavenWritesReportOfNamedTest() throws IOException {
        Path report = writeReport("<testcase classname='a.Earlier'/>");
        Path binDirectory = Files.createDirectory(directory.resolve("bin"));
        for (String name : List.of("maven", "find-jdk")) {
            Files.copy(Path.of("../../bin", name), binDirectory.resolve(name), COPY_ATTRIBUTES);
        }
        Files.setPosixFilePermissions(
                Files.writeString(binDirectory.resolve("mvn"), """
                        #!/bin/sh
                        case "$*" in *-Dtest=Earlier) touch --date='1 minute' '%s';; esac
                        """.formatted(report)),
                PosixFilePermissions.fromString("rwx------"));
        var environment = Map.of("PATH", binDirectory + ":" + System.getenv("PATH"));
        Path maven = binDirectory.resolve("maven");

        assertThat(runProcess(environment, maven, "test", "-Dtest=Misspelled").expectFailure())
                .contains("No test matches -Dtest=Misspelled");
        runProcess(environment, maven, "test", "-Dtest=Earlier").expectSuccess();
    }

    private Path writeReport(String testCases) throws IOException {
        Path reportDirectory = Files.createDirectories(directory.resolve("module/target/surefire-reports"));
        return Files.writeString(reportDirectory.resolve("TEST-a.xml"), "<testsuite>" + testCases + "</testsuite>");
    }
}
