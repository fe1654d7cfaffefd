package com.saltmarsh.load;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Sums the user and kernel CPU time of processes by role. A process that ends loses at most its last second. */
final class CpuMeter {
    private final LoadTarget.Source<Map<ProcessHandle, String>> processRoles;
    private final Map<ProcessHandle, Duration> lastReadings = new HashMap<>();
    private final Map<String, Duration> totalsByRole = new HashMap<>();

    CpuMeter(LoadTarget.Source<Map<ProcessHandle, String>> processRoles) {
        this.processRoles = processRoles;
    }

    void measureInterval(RunClock clock, int startSecond, int endSecond) throws IOException, InterruptedException {
        for (int second = startSecond; second <= endSecond; second++) {
            Map<ProcessHandle, String> roles = processRoles.readValue();
            clock.sleepUntil(Duration.ofSeconds(second));
            roles.forEach(this::sampleProcess);
            if (second == startSecond) {
                totalsByRole.clear();
            }
        }
    }

    Map<String, Double> computeMicrosPerRequest(long requestCount) {
        Map<String, Double> microsByRole = new TreeMap<>();
        totalsByRole.forEach((role, total) -> microsByRole.put(role, total.toNanos() / 1e3 / requestCount));
        return microsByRole;
    }

    private void sampleProcess(ProcessHandle process, String role) {
        process.info().totalCpuDuration().ifPresent(reading -> {
            totalsByRole.merge(role, reading.minus(lastReadings.getOrDefault(process, Duration.ZERO)), Duration::plus);
            lastReadings.put(process, reading);
        });
    }
}
