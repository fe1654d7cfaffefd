package com.saltmarsh.load;

import com.saltmarsh.load.record.Percentiles;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One generator's figures for the seconds after the warm-up. Shares are of all requests that were due.
 *
 * @param goodputPerSecond bids and {@code no-match} answers within 10 ms. The verifier also subtracts wrong answers and
 *     misses.
 * @param outcomeCounts by {@link com.saltmarsh.load.record.RequestOutcome#getLabel}
 * @param cpuMicrosPerRequest over all roles, without the generator; null if the target's processes are unknown
 * @param sendLag how late the generator itself was, which is part of {@code latency}
 */
public record LoadSummary(
        long requestCount,
        int offeredPerSecond,
        double goodputPerSecond,
        Percentiles latency,
        double inTimeShare,
        double bidShare,
        Map<String, Long> outcomeCounts,
        @Nullable Double cpuMicrosPerRequest,
        Map<String, Double> cpuMicrosPerRequestByRole,
        double generatorCpuMicrosPerRequest,
        Percentiles sendLag) {

    /** Returns {@code name=value} pairs on one line. */
    public String formatLine() {
        StringBuilder line = new StringBuilder(String.format(
                Locale.ROOT,
                "offered=%d/s goodput=%.0f/s p50=%.2fms p99=%.2fms p99.9=%.2fms within_10ms=%.3f%% bid_share=%.2f%%",
                offeredPerSecond,
                goodputPerSecond,
                latency.p50Millis(),
                latency.p99Millis(),
                latency.p999Millis(),
                100 * inTimeShare,
                100 * bidShare));
        outcomeCounts.forEach((label, count) -> line.append(count == 0 ? "" : " " + label + "=" + count));
        if (cpuMicrosPerRequest != null) {
            line.append(String.format(Locale.ROOT, " cpu_us_per_request=%.1f", cpuMicrosPerRequest));
        }
        cpuMicrosPerRequestByRole.forEach(
                (role, micros) -> line.append(String.format(Locale.ROOT, " %s_us=%.1f", role, micros)));
        return line.append(String.format(
                        Locale.ROOT,
                        " generator_us=%.1f send_lag_p99=%.2fms",
                        generatorCpuMicrosPerRequest,
                        sendLag.p99Millis()))
                .toString();
    }
}
