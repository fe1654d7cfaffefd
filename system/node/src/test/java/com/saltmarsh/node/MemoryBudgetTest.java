package com.saltmarsh.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            wallet  | -XX:MaxRAM=2g          | heap=1230
            wallet  | -Xmx1g                 | heap=1024
            wallet  | -XX:MaxRAM=512g        | heap=32768
            wallet  | -XX:MaxRAM=512m        | limit of 512 MiB: its heap can grow to 308 MiB, and it needs 600 MiB
            gateway | -XX:MaxRAM=1g          | heap=616
            gateway | -XX:MaxRAM=2g -Xmx2g   | limit of 2048 MiB: its heap can grow to 2048 MiB
            bidder  | -XX:MaxRAM=512m        | heap=334
            """)
    void sizesTheHeapOfARoleOrRefusesWithTheFigures(String role, String options, String expectedOutput)
            throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../../conf/common.jvm",
                "@../../conf/%s.jvm".formatted(role)));
        command.addAll(List.of(options.split(" ")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), ChildProcess.class.getName()));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(process.inputReader().readAllAsString()).contains(expectedOutput);
    }

    @Test
    void warnsWithTheFiguresBeforeTheHeapIsFull() {
        var budget = new MemoryBudget(2000L << 20, 1000L << 20, 0);

        assertThat(budget.findWarning(790L << 20)).isEmpty();
        assertThat(budget.findWarning(810L << 20).orElseThrow()).contains("810 MiB", "1000 MiB", "2000 MiB");
    }

    static final class ChildProcess {
        private ChildProcess() {}

        static void main() {
            MemoryBudget budget = MemoryBudget.readBudget();
            budget.requireFit();
            HeapSizer.start(budget);
            System.out.println("heap=" + (budget.maxHeapBytes() >> 20));
        }
    }
}
