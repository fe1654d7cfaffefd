package com.saltmarsh.load;

import io.netty.handler.ssl.JdkSslContext;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Makes the calls other than bids. Failures are expected during a run, so they are results rather than exceptions. */
final class BlockingHttpClient implements AutoCloseable {
    /** A response. If none arrived, {@code status} is 0 and {@code body} names the cause. */
    record Reply(int status, byte[] body, boolean hasTimedOut, String entityTag) {
        Reply(int status, byte[] body) {
            this(status, body, false);
        }

        Reply(int status, byte[] body, boolean hasTimedOut) {
            this(status, body, hasTimedOut, "");
        }

        boolean isSuccess() {
            return status / 100 == 2;
        }

        boolean isServerFailure() {
            return status == 0 || status >= 500;
        }

        @Override
        public String toString() {
            return (status == 0 ? "" : "HTTP " + status + " ") + new String(body, StandardCharsets.UTF_8);
        }
    }

    private final HttpClient client;

    BlockingHttpClient(JdkSslContext tlsContext) {
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tlsContext.context())
                .build();
    }

    /** {@code timeout} covers the whole exchange, including the response body. */
    Reply sendRequest(HttpRequest request, Duration timeout) throws InterruptedException {
        Future<HttpResponse<byte[]>> future = client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
        try {
            HttpResponse<byte[]> response = future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            return new Reply(
                    response.statusCode(),
                    response.body(),
                    false,
                    response.headers().firstValue("ETag").orElse(""));
        } catch (ExecutionException | TimeoutException exception) {
            String cause = "no response from %s: %s"
                    .formatted(request.uri(), Objects.requireNonNullElse(exception.getCause(), exception));
            return new Reply(0, cause.getBytes(StandardCharsets.UTF_8), exception instanceof TimeoutException);
        } finally {
            future.cancel(true);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
