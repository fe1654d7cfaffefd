package com.saltmarsh.node.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TmaxScannerTest {
    private final TmaxScanner scanner = new TmaxScanner(Duration.ofMillis(10));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"tmax":5}                      | 5
            {"tmax" : 9, "id":"a"}          | 9
            {"tmax":"5"}                    | 5
            {"tmax":50e-1}                  | 5
            {"t\\u006dax":5}                | 5
            {"ext":{"tmax":120},"tmax":5}   | 5
            {"ext":{"tmax":5}}              | 0
            {"tmax":120}                    | 0
            {"id":"a"}                      | 0
            {"tmax"                         | 0
            """)
    void findsEveryTmaxBelowTheDeadline(String body, int expectedMillis) {
        assertThat(scanner.findShortTmaxMillis(body.getBytes(UTF_8))).isEqualTo(expectedMillis);
    }
}
