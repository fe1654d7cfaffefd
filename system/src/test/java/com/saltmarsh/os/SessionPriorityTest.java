package com.saltmarsh.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionPriorityTest {
    private static final Path AUTOGROUP_FILE = Path.of("/proc/self/autogroup");

    /** With {@code timeout}, the JVM is a child of the session's leader. */
    @ParameterizedTest
    @CsvSource({"env, --, 10 0", "timeout, 60, ''"})
    void changesOnlyASessionThatTheProcessLeads(String wrapper, String argument, String expectedValues)
            throws IOException {
        assumeTrue(Files.isWritable(AUTOGROUP_FILE), "the kernel has no autogroups");
        Process process = new ProcessBuilder(
                        "setsid",
                        wrapper,
                        argument,
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ChildProcess.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(String.join(" ", process.inputReader().readAllLines())).isEqualTo(expectedValues);
    }

    /** Prints the session's nice value after each change. */
    static final class ChildProcess {
        private ChildProcess() {}

        static void main() throws IOException, InterruptedException {
            if (SessionPriority.tryLowerPriority()) {
                printNiceValue();
                SessionPriority.restorePriority();
                printNiceValue();
            }
        }

        private static void printNiceValue() throws IOException {
            System.out.println(Files.readString(AUTOGROUP_FILE).strip().replaceAll(".* ", ""));
        }
    }
}
