package com.saltmarsh.benchmarks.compare;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Formats the result of a comparison as a Markdown table. A cell has the value of every round. */
final class SummaryTable {
    private SummaryTable() {}

    static String formatTable(List<Window> windows) {
        var table = new StringBuilder("""
                | traffic | system | requests/s at 99.9% | requests/s at 99% | peak goodput | CPU µs per request at peak | violations |
                |---|---|---|---|---|---|---|
                """);
        for (List<Window> series : groupWindows(windows, window -> List.of(window.traffic(), window.series()))) {
            List<List<Window>> rounds = groupWindows(series, Window::round);
            table.append(new StringJoiner(" | ", "| ", " |\n")
                    .add(Window.formatName(series.getFirst().traffic()))
                    .add(series.getFirst().series())
                    .add(formatRounds(rounds, 0, round -> findHighestRate(round, 0.999)))
                    .add(formatRounds(rounds, 0, round -> findHighestRate(round, 0.99)))
                    .add(formatRounds(rounds, 0, round -> findPeak(round).getGoodput()))
                    .add(formatRounds(rounds, 1, round -> findPeak(round).getCpuMicrosPerRequest()))
                    .add(Long.toString(
                            series.stream().mapToLong(Window::violationCount).sum())));
        }
        return table.toString();
    }

    private static int findHighestRate(List<Window> round, double minShare) {
        return round.stream()
                .filter(window -> window.goodShare() >= minShare)
                .mapToInt(Window::getRate)
                .max()
                .orElse(0);
    }

    private static Window findPeak(List<Window> round) {
        return Collections.max(round, Comparator.comparingDouble(Window::getGoodput));
    }

    private static String formatRounds(
            List<List<Window>> rounds, int decimalCount, ToDoubleFunction<List<Window>> metric) {
        return rounds.stream()
                .map(round -> String.format(Locale.ROOT, "%,." + decimalCount + "f", metric.applyAsDouble(round)))
                .collect(Collectors.joining(" / "));
    }

    private static List<List<Window>> groupWindows(List<Window> windows, Function<Window, Object> key) {
        return List.copyOf(windows.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values());
    }
}
