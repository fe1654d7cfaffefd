package com.saltmarsh.receipt;

import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.function.LongSupplier;

/** Registers the metrics whose names start with {@code saltmarsh_receipt_}. */
record ReceiptMetrics(PrometheusRegistry registry) {
    private static final String PREFIX = "saltmarsh_receipt_";

    void addGauge(String name, String help, LongSupplier value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    Histogram addSyncHistogram() {
        return Histogram.builder()
                .name(PREFIX + "sync_seconds")
                .help("Duration of one group write and fdatasync of the receipt log")
                .classicOnly()
                .classicUpperBounds(0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.05, 0.25, 1)
                .withoutExemplars()
                .register(registry);
    }
}
