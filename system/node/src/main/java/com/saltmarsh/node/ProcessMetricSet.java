package com.saltmarsh.node;

import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmRuntimeInfoMetric;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Objects;

/** The metrics that every role has: its version and its JVM. */
final class ProcessMetricSet {
    private ProcessMetricSet() {}

    static void registerMetrics(PrometheusRegistry registry) {
        Info.builder()
                .name("saltmarsh_build_info")
                .help("The release that this node runs")
                .labelNames("version")
                .register(registry)
                .setLabelValues(Objects.requireNonNullElse(
                        ProcessMetricSet.class.getPackage().getImplementationVersion(), "unknown"));

        // The library's thread metrics are left out, because each scrape would stop the event loop at a safepoint.
        JvmRuntimeInfoMetric.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
    }
}
