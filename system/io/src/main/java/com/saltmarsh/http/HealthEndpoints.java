package com.saltmarsh.http;

import com.saltmarsh.security.Scope;
import com.saltmarsh.security.TokenStore;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** The endpoints that every node serves. {@code /healthz} depends on no other node. */
public final class HealthEndpoints {
    /** Metrics show money, so this path alone needs a read-only or admin token. */
    public static final String METRICS_PATH = "/metrics";

    /** Serves {@link #HEALTH_METRIC_NAMES} without a token, because no token can be checked in a long wallet outage. */
    public static final String HEALTH_METRICS_PATH = "/healthz/metrics";

    /** The gauges that locate an outage. None shows money, campaigns or traffic. */
    public static final Set<String> HEALTH_METRIC_NAMES = Set.of(
            "saltmarsh_bidder_ready",
            "saltmarsh_gateway_ready",
            "saltmarsh_receipt_log_failed",
            "saltmarsh_wallet_connections",
            "saltmarsh_wallet_has_leader",
            "saltmarsh_wallet_is_leader");

    public static final List<String> PATHS = List.of("/healthz", "/readyz", HEALTH_METRICS_PATH, METRICS_PATH);

    /** A complete HTTP response. */
    public record Response(int status, String contentType, byte[] body) {}

    private final PrometheusRegistry registry;
    private final BooleanSupplier readiness;

    /** Both {@code readiness} and the registry's callbacks are called from other threads than the event loop. */
    public HealthEndpoints(PrometheusRegistry registry, BooleanSupplier readiness) {
        this.registry = registry;
        this.readiness = readiness;
    }

    public void addRoutes(Router router) {
        addPublicRoutes(router);
        router.addRoute("GET", METRICS_PATH, Scope.READ_ONLY, exchange -> sendResponse(exchange, METRICS_PATH));
    }

    /**
     * Adds the routes of a node that renews its token lease only on demand.
     *
     * @param leaseRenewal blocks until the wallet has confirmed {@code tokens}, or throws an {@link HttpProblem}
     */
    public void addRoutes(Router router, TokenStore tokens, Runnable leaseRenewal) {
        addPublicRoutes(router);
        router.addPublicRoute(METRICS_PATH, exchange -> {
            // While the lease lasts, a caller with an unknown token causes no request to the wallet.
            if (!tokens.isConfirmed(System.nanoTime())
                    || tokens.authenticate(exchange.getHeader("Authorization")) != null) {
                leaseRenewal.run();
            }
            Router.authorizeRequest(exchange, Scope.READ_ONLY, tokens);
            sendResponse(exchange, METRICS_PATH);
        });
    }

    private void addPublicRoutes(Router router) {
        PATHS.stream()
                .filter(path -> !path.equals(METRICS_PATH))
                .forEach(path -> router.addPublicRoute(path, exchange -> sendResponse(exchange, path)));
    }

    private void sendResponse(HttpExchange exchange, String path) {
        Response response = createResponse(path);
        exchange.sendResponse(response.status(), response.contentType(), response.body());
    }

    /** Answers a GET of one of {@link #PATHS}. */
    public Response createResponse(String path) {
        return switch (path) {
            case "/healthz" -> createTextResponse(200, "ok\n");
            case "/readyz" ->
                readiness.getAsBoolean() ? createTextResponse(200, "ready\n") : createTextResponse(503, "not ready\n");
            case HEALTH_METRICS_PATH -> createMetricsResponse(registry.scrape(HEALTH_METRIC_NAMES::contains));
            case METRICS_PATH -> createMetricsResponse(registry.scrape());
            default -> throw new IllegalArgumentException("path=%s must be one of %s".formatted(path, PATHS));
        };
    }

    private static Response createTextResponse(int status, String text) {
        return new Response(status, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
    }

    private static Response createMetricsResponse(MetricSnapshots metrics) {
        var output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, metrics);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
    }
}
