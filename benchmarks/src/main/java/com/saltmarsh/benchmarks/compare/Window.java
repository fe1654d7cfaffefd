package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.load.LoadSummary;
import com.saltmarsh.load.workload.WorkloadSpec.Traffic;
import java.util.Locale;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * The measurement of one system at one rate.
 *
 * @param round from 1; a warm-up has 0
 * @param goodShare the share of all requests that got a correct answer within 10 ms
 * @param violationCount wrong answers and overspent campaigns
 * @param idleSystemCores the CPU that the other systems used meanwhile, on the generator's CPUs
 */
record Window(
        SystemKind system,
        Traffic traffic,
        int round,
        LoadSummary summary,
        double goodShare,
        long violationCount,
        double idleSystemCores) {
    static final String HEADER = String.join(
            "\t",
            "system",
            "traffic",
            "round",
            "rate",
            "good_share",
            "in_time_share",
            "bid_share",
            "p50_ms",
            "p99_ms",
            "p99.9_ms",
            "send_lag_p99.9_ms",
            "cpu_us",
            "idle_system_cores",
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
        summary.outcomeCounts().entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .forEach(entry -> details.add(entry.toString()));
        return String.format(
                Locale.ROOT,
                "%s\t%s\t%d\t%d\t%.5f\t%.5f\t%.3f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.2f\t%d\t%s",
                formatName(system),
                formatName(traffic),
                round,
                getRate(),
                goodShare,
                summary.inTimeShare(),
                summary.bidShare(),
                summary.latency().p50Millis(),
                summary.latency().p99Millis(),
                summary.latency().p999Millis(),
                summary.sendLag().p999Millis(),
                getCpuMicrosPerRequest(),
                idleSystemCores,
                violationCount,
                details);
    }

    static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
