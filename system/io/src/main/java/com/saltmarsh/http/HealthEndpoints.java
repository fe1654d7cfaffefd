package com.saltmarsh.http;

import com.saltmarsh.security.Scope;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The endpoints that every node serves. {@code /healthz} depends on no other node. */
public final class HealthEndpoints {
    /** Metrics show money, so this path alone needs a read-only or admin token. */
    public static final String METRICS_PATH = "/metrics";

    public static final List<String> PATHS = List.of("/healthz", "/readyz", METRICS_PATH);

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
        addRoutes(router, () -> {});
    }

    /** {@code authorizationCheck} precedes each response that needs a token, and may throw an {@link HttpProblem}. */
    public void addRoutes(Router router, Runnable authorizationCheck) {
        for (String path : PATHS) {
            HttpHandler handler = exchange -> {
                Response response = createResponse(path);
                exchange.sendResponse(response.status(), response.contentType(), response.body());
            };
            if (path.equals(METRICS_PATH)) {
                router.addRoute("GET", path, Scope.READ_ONLY, exchange -> {
                    authorizationCheck.run();
                    handler.handle(exchange);
                });
            } else {
                router.addPublicRoute(path, handler);
            }
        }
    }

    /** Answers a GET of one of {@link #PATHS}. */
    public Response createResponse(String path) {
        return switch (path) {
            case "/healthz" -> createTextResponse(200, "ok\n");
            case "/readyz" ->
                readiness.getAsBoolean() ? createTextResponse(200, "ready\n") : createTextResponse(503, "not ready\n");
            case METRICS_PATH -> new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, scrapeMetrics());
            default -> throw new IllegalArgumentException("path=%s must be one of %s".formatted(path, PATHS));
        };
    }

    private static Response createTextResponse(int status, String text) {
        return new Response(status, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
    }

    private byte[] scrapeMetrics() {
        var output = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(output, registry.scrape());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }
}
