package com.saltmarsh.node;

import com.saltmarsh.http.HttpBinding;
import com.saltmarsh.security.CertificateWatcher;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.DelegatingSslContext;
import com.saltmarsh.security.SecretsDirectory;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A node's cluster and HTTPS certificates, which follow their files. */
final class NodeCertificates {
    private static final long CHECK_INTERVAL_MILLIS = 1000;

    private final Map<String, CertificateWatcher<?>> watchersByName = new TreeMap<>();
    private final ClusterTls clusterTls;
    private final HttpBinding httpBinding;

    NodeCertificates(NodeOptions options, boolean offersHttp2) throws IOException {
        Path directory = options.getSecretsDirectory();
        var cluster = new CertificateWatcher<>(
                SecretsDirectory.listCertificateFiles(directory), () -> ClusterTls.load(directory));
        watchersByName.put("cluster", cluster);
        clusterTls = new ClusterTls(
                new DelegatingSslContext(() -> cluster.getStatus().value().serverContext()),
                new DelegatingSslContext(() -> cluster.getStatus().value().clientContext()));

        SslContext httpsContext = null;
        Path httpsCertificate = options.getHttpsCertificate();
        if (httpsCertificate != null) {
            var https =
                    new CertificateWatcher<>(List.of(httpsCertificate), () -> options.createHttpsContext(offersHttp2));
            watchersByName.put("https", https);
            httpsContext = new DelegatingSslContext(() -> https.getStatus().value());
        }
        httpBinding = new HttpBinding(options.getHttpListenAddress(), httpsContext);
    }

    ClusterTls getClusterTls() {
        return clusterTls;
    }

    HttpBinding getHttpBinding() {
        return httpBinding;
    }

    void startWatching(PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("saltmarsh_certificate_expiry_timestamp_seconds")
                .help("The time at which a certificate that this node uses expires")
                .labelNames("certificate")
                .callback(gauge -> watchersByName.forEach((name, watcher) ->
                        gauge.call((double) watcher.getStatus().expiry().getEpochSecond(), name)))
                .register(registry);
        GaugeWithCallback.builder()
                .name("saltmarsh_certificate_current")
                .help(
                        "1 if the certificate in use, which has this checksum, is that of the files; 0 if they are unusable")
                .labelNames("certificate", "checksum")
                .callback(gauge -> watchersByName.forEach((name, watcher) -> {
                    CertificateWatcher.Status<?> status = watcher.getStatus();
                    gauge.call(status.isCurrent() ? 1 : 0, name, status.checksum());
                }))
                .register(registry);
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("certificates").factory())
                .scheduleWithFixedDelay(
                        Halt.guardTask(() -> watchersByName.values().forEach(CertificateWatcher::reloadIfChanged)),
                        CHECK_INTERVAL_MILLIS,
                        CHECK_INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
    }
}
