package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.load.LoadSummary;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * The measurement of one system and client at one rate.
 *
 * @param round from 1; a warm-up or a search has 0
 * @param goodShare the share of all requests that got a correct answer within 10 ms
 * @param violationCount wrong answers and overspent campaigns
 */
record Window(String series, Traffic traffic, int round, LoadSummary summary, double goodShare, long violationCount) {
    static final String HEADER = String.join(
            "\t",
            "series",
            "traffic",
            "round",
            "rate",
            "goodput",
            "good_share",
            "bid_share",
            "p50_ms",
            "p99_ms",
            "p99.9_ms",
            "send_lag_p99.9_ms",
            "cpu_us",
            "violations",
            "details");

    int getRate() {
        return summary.offeredPerSecond();
    }

    double getGoodput() {
        return goodShare * getRate();
    }

    double getCpuMicrosPerRequest() {
        return Objects.requireNonNull(summary.cpuMicrosPerRequest());
    }

    String formatRow() {
        var details = new StringJoiner(" ");
        summary.cpuMicrosPerRequestByRole()
                .forEach((role, micros) -> details.add(String.format(Locale.ROOT, "%s_us=%.1f", role, micros)));
        details.add(String.format(Locale.ROOT, "generator_us=%.1f", summary.generatorCpuMicrosPerRequest()));
        summary.outcomeCounts().entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .forEach(entry -> details.add(entry.toString()));
        return String.format(
                Locale.ROOT,
                "%s\t%s\t%d\t%d\t%.0f\t%.5f\t%.3f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%d\t%s",
                series,
                formatName(traffic),
                round,
                getRate(),
                getGoodput(),
                goodShare,
                summary.bidShare(),
                summary.latency().p50Millis(),
                summary.latency().p99Millis(),
                summary.latency().p999Millis(),
                summary.sendLag().p999Millis(),
                getCpuMicrosPerRequest(),
                violationCount,
                details);
    }

    static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
