package com.saltmarsh.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.http.HttpProblem;
import org.junit.jupiter.api.Test;

class ImportHeapCheckTest {
    private long usedMebibytes = 990;
    private long liveMebibytes;
    private final ImportHeapCheck check =
            new ImportHeapCheck(1000L << 20, () -> usedMebibytes << 20, () -> usedMebibytes = liveMebibytes);

    @Test
    void refusesWithFiguresIfLiveDataLeavesTooLittle() {
        liveMebibytes = 800;
        assertThatThrownBy(() -> check.requireFit(createRows(100_000), true))
                .isInstanceOfSatisfying(
                        HttpProblem.class,
                        problem -> assertThat(problem.getStatus()).isEqualTo(413))
                .hasMessageContainingAll("1200000 bytes", "205 MiB of heap", "uses 800 MiB of the 900 MiB");
    }

    @Test
    void acceptsImportThatFitsAfterCollection() {
        liveMebibytes = 600;
        check.requireFit(createRows(100_000), true);
        assertThat(usedMebibytes).isEqualTo(liveMebibytes);
    }

    @Test
    void acceptsSmallImportOnFullHeapWithoutCollection() {
        check.requireFit(createRows(1_000), true);
        assertThat(usedMebibytes).isEqualTo(990);
    }

    private static byte[] createRows(int rowCount) {
        return "sale,paused\n".repeat(rowCount).getBytes(UTF_8);
    }
}
