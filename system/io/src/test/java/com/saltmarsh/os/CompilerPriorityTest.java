package com.saltmarsh.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CompilerPriorityTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void lowersOnlyTheOptimizingCompiler() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:CICompilerCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ChildProcess.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(process.inputReader().readAllLines()).containsExactly("C2 CompilerThre");
    }

    /** Prints the names of the threads with the low priority. */
    static final class ChildProcess {
        private ChildProcess() {}

        static void main() throws IOException {
            CompilerPriority.lowerPriority();
            try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
                for (Path thread : threads) {
                    String[] parts = Files.readString(thread.resolve("stat")).split("[()]", -1);
                    if (Integer.parseInt(parts[2].strip().split(" ", -1)[16]) == BackgroundPriority.NICE_VALUE) {
                        System.out.println(parts[1]);
                    }
                }
            }
        }
    }
}
