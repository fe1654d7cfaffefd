package com.saltmarsh.admin.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.http.ApiJson;
import com.saltmarsh.process.UsageException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.charset.StandardCharsets;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Calls the admin API on the first ready wallet replica, and selects again after a failure. It never repeats a
 * request whose response was lost, because the change may have been applied. Thread-safe.
 */
public final class AdminClient implements AutoCloseable {

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

    private final List<String> walletUrls;
    private final String token;
    private final Duration readTimeout;
    private final HttpClient httpClient;
    private volatile @Nullable String selectedUrl;

    public AdminClient(List<String> walletUrls, String token) {
        this(walletUrls, token, null);
    }

    /** Creates a client that verifies HTTPS servers with {@code sslContext}, or with the JDK's default if null. */
    public AdminClient(List<String> walletUrls, String token, @Nullable SSLContext sslContext) {
        this(walletUrls, token, sslContext, READ_TIMEOUT);
    }

    AdminClient(List<String> walletUrls, String token, @Nullable SSLContext sslContext, Duration readTimeout) {
        this.readTimeout = readTimeout;
        this.walletUrls = walletUrls.stream().map(AdminClient::normalizeUrl).toList();
        if (!token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("the token must be one word of printable ASCII characters");
        }
        this.token = token;
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(PROBE_TIMEOUT);
        if (this.walletUrls.stream().allMatch(url -> url.startsWith("http:"))) {
            // Without these the client loads the JDK's trust store, which delays every command.
            builder.sslContext(createUninitializedContext()).sslParameters(new SSLParameters());
        } else if (sslContext != null) {
            builder.sslContext(sslContext);
        }
        httpClient = builder.build();
    }

    /** Percent-encodes a path segment or a query value. */
    public static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    public static JsonNode readJson(HttpResponse<InputStream> response) throws IOException {
        try (InputStream body = response.body()) {
            return ApiJson.MAPPER.readTree(body);
        }
    }

    public JsonNode getJson(String target) throws IOException {
        return readJson(sendRequest("GET", target, Map.of(), BodyPublishers.noBody()));
    }

    /** Returns the response body of a GET, which the caller closes. A truncated body throws when it is read. */
    public InputStream openStream(String target) throws IOException {
        return sendRequest("GET", target, Map.of(), BodyPublishers.noBody()).body();
    }

    /** Sends {@code body} as Jackson serializes it, with snake-case property names. */
    public JsonNode sendJson(String method, String target, Object body) throws IOException {
        return readJson(sendRequest(
                method,
                target,
                Map.of("Content-Type", "application/json"),
                BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body))));
    }

    /** Sends a write without a body, which fails unless its target still has {@code version}. */
    public JsonNode sendConditional(String method, String target, String version) throws IOException {
        return readJson(sendRequest(method, target, Map.of("If-Match", '"' + version + '"'), BodyPublishers.noBody()));
    }

    /** Creates {@code target}, or replaces the version that it has now. */
    public JsonNode replaceResource(String target, Object body) throws IOException {
        Map<String, String> headers = new HashMap<>(Map.of("Content-Type", "application/json"));
        try {
            headers.put("If-Match", fetchEntityTag(target));
        } catch (AdminApiException exception) {
            if (exception.getStatus() != 404) {
                throw exception;
            }
            headers.put("If-None-Match", "*");
        }
        return readJson(sendRequest(
                "PUT", target, headers, BodyPublishers.ofByteArray(ApiJson.MAPPER.writeValueAsBytes(body))));
    }

    /** Deletes the version that {@code target} has now. */
    public JsonNode deleteResource(String target) throws IOException {
        return readJson(
                sendRequest("DELETE", target, Map.of("If-Match", fetchEntityTag(target)), BodyPublishers.noBody()));
    }

    private String fetchEntityTag(String target) throws IOException {
        HttpResponse<InputStream> response = sendRequest("GET", target, Map.of(), BodyPublishers.noBody());
        var _ = readJson(response);
        return response.headers().firstValue("ETag").orElseThrow();
    }

    /** Returns the version that a write names to show that it follows every campaign write so far. */
    public String fetchListVersion() throws IOException {
        return getJson("/v1/campaigns?page_size=1").required("list_version").asText();
    }

    /** Selects the cluster's pricer, or the built-in prices if {@code name} is null. */
    public JsonNode setPricer(@Nullable String name) throws IOException {
        String target = "/v1/pricer?expected_version="
                + getJson("/v1/pricer").path("version").asLong();
        return name == null
                ? sendJson("DELETE", target, Map.of())
                : sendJson("PUT", target + "&name=" + encodeComponent(name), Map.of());
    }

    /** Unregisters a node, unless it starts again first. Returns the cluster's description. */
    public JsonNode removeNode(String name, boolean isErased) throws IOException {
        // No node has version 0, so the server refuses a name that is not listed.
        String version = getJson("/v1/cluster")
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("name").asText().equals(name))
                .map(node -> node.required("version").asText())
                .findFirst()
                .orElse("0");
        return sendConditional("DELETE", "/v1/nodes/" + encodeComponent(name) + "?confirm_erased=" + isErased, version);
    }

    /**
     * Sends one request and returns its 2xx response.
     *
     * @param target an encoded path and query, such as {@code /v1/spend?allow_stale=true}
     * @throws AdminApiException for any other status
     */
    public HttpResponse<InputStream> sendRequest(
            String method, String target, Map<String, String> headers, BodyPublisher body) throws IOException {
        String url = selectUrl();
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + target))
                .method(method, body)
                .timeout(RESPONSE_TIMEOUT)
                .header("Authorization", "Bearer " + token);
        headers.forEach(request::header);
        // A scan of receipts can read for minutes between two matches.
        Duration bodyTimeout =
                target.startsWith("/v1/receipts") || target.startsWith("/v1/wallet") ? RESPONSE_TIMEOUT : readTimeout;
        HttpResponse<InputStream> response;
        try {
            response = send(
                    request.build(),
                    _ -> BodySubscribers.mapping(
                            BodySubscribers.ofInputStream(), input -> new ReadTimeoutInputStream(input, bodyTimeout)));
        } catch (IOException exception) {
            selectedUrl = null;
            throw new IOException("no response from the wallet at " + describeFailure(url, exception), exception);
        }
        if (response.statusCode() / 100 == 2) {
            return response;
        }
        if (response.statusCode() == 503) {
            selectedUrl = null;
        }
        try (InputStream problem = response.body()) {
            boolean isJson =
                    response.headers().firstValue("Content-Type").orElse("").contains("json");
            throw new AdminApiException(
                    response.statusCode(), isJson ? ApiJson.MAPPER.readTree(problem) : ApiJson.MAPPER.missingNode());
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }

    /** Returns a ready replica, or else any that responds, so that the caller gets that replica's own error. */
    private String selectUrl() throws IOException {
        String reachableUrl = walletUrls.size() == 1 ? walletUrls.getFirst() : selectedUrl;
        if (reachableUrl != null) {
            return reachableUrl;
        }
        List<String> failures = new ArrayList<>();
        for (String url : walletUrls) {
            HttpRequest probe = HttpRequest.newBuilder(URI.create(url + "/readyz"))
                    .timeout(PROBE_TIMEOUT)
                    .build();
            try {
                if (send(probe, BodyHandlers.discarding()).statusCode() == 200) {
                    selectedUrl = url;
                    return url;
                }
                reachableUrl = url;
            } catch (IOException exception) {
                failures.add(describeFailure(url, exception));
            }
        }
        if (reachableUrl == null) {
            throw new IOException("no wallet responds: " + String.join("; ", failures));
        }
        return reachableUrl;
    }

    private <T> HttpResponse<T> send(HttpRequest request, HttpResponse.BodyHandler<T> handler) throws IOException {
        try {
            return httpClient.send(request, handler);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", exception);
        }
    }

    private static SSLContext createUninitializedContext() {
        try {
            return SSLContext.getInstance("TLS");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no TLS provider", exception);
        }
    }

    private static String describeFailure(String url, IOException exception) {
        String fallback = exception instanceof ConnectException ? "cannot connect" : exception.toString();
        return url + ": " + Objects.requireNonNullElse(exception.getMessage(), fallback);
    }

    private static String normalizeUrl(String url) {
        if (!url.strip().matches("https?://\\S+")) {
            throw new UsageException("wallet URL '%s' must start with http:// or https://".formatted(url));
        }
        return url.strip().replaceFirst("/+$", "");
    }
}
