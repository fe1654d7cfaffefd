package com.saltmarsh.node;

import com.saltmarsh.security.Certificates;
import com.saltmarsh.security.SecretsDirectory;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Info;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmRuntimeInfoMetric;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;

/** The metrics that every role has: its version, its JVM and the expiry of the certificates that it loaded. */
final class ProcessMetricSet {
    private ProcessMetricSet() {}

    static void registerMetrics(PrometheusRegistry registry, NodeOptions options) throws IOException {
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

        Gauge expiry = Gauge.builder()
                .name("saltmarsh_certificate_expiry_timestamp_seconds")
                .help("The time at which a certificate that this node loaded at its start expires")
                .labelNames("certificate")
                .register(registry);
        expiry.labelValues("cluster").set((double)
                SecretsDirectory.readExpiry(options.getSecretsDirectory()).getEpochSecond());
        Path httpsCertificate = options.getHttpsCertificate();
        if (httpsCertificate != null) {
            expiry.labelValues("https")
                    .set((double) Certificates.readExpiry(httpsCertificate).getEpochSecond());
        }
    }
}
