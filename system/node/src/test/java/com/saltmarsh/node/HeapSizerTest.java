package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Scanner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
    @ParameterizedTest
    @CsvSource({"1024, 256", "256, 128"})
    void setsTheSoftLimitBelowTheTouchedMemory(int maxMegabytes, long expectedMegabytes) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseZGC",
                        "-Xms16m",
                        "-XX:SoftMaxHeapSize=256m",
                        "-Xmx" + maxMegabytes + "m",
                        "-Xlog:disable",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ChildProcess.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        try (var output = new Scanner(process.inputReader())) {
            assertThat(output.nextLong()).as("committed megabytes").isGreaterThanOrEqualTo(expectedMegabytes);
            assertThat(output.nextLong())
                    .as("soft limit in megabytes")
                    .isBetween(expectedMegabytes * 85 / 100, expectedMegabytes * 95 / 100);
        }
    }

    static final class ChildProcess {
        private ChildProcess() {}

        static void main() throws Exception {
            var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            HeapSizer.startTouching(Duration.ofSeconds(25)).get();
            System.out.println(Runtime.getRuntime().totalMemory() >> 20);
            System.out.println(Long.parseLong(jvm.getVMOption("SoftMaxHeapSize").getValue()) >> 20);
        }
    }
}
