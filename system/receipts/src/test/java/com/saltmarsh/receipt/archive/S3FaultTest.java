package com.saltmarsh.receipt.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses that MinIO does not produce. */
class S3FaultTest {
    @TempDir
    Path directory;

    private HttpServer server;
    private Path credentialsFile;
    private String bucketUrl;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
        bucketUrl = "http://127.0.0.1:" + server.getAddress().getPort() + "/bucket";
        credentialsFile =
                Files.writeString(directory.resolve("credentials"), "aws_access_key_id=a\naws_secret_access_key=b\n");
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void refusesHostNameThatUploadsCannotUse() {
        assertThatThrownBy(() -> new S3ObjectStore(
                        "http://object_store:9000/bucket", "us-east-1", new S3Credentials(credentialsFile, "default")))
                .hasMessageContaining("valid host");
    }

    @Test
    void followsContinuationTokenOfEmptyPage() throws IOException {
        server.createContext("/", exchange -> {
            String content = exchange.getRequestURI().getQuery().contains("continuation-token=a+b/=")
                    ? "<IsTruncated>false</IsTruncated><Contents><Key>lease-1/name</Key></Contents>"
                    : "<IsTruncated>true</IsTruncated><NextContinuationToken>a+b/=</NextContinuationToken>";
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody()
                    .write(("<ListBucketResult>" + content + "</ListBucketResult>").getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        assertThat(new S3ObjectStore(bucketUrl, "us-east-1", new S3Credentials(credentialsFile, "default"))
                        .listNames("lease-1", ""))
                .containsExactly("name");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endsUploadWhoseErrorBodyNeverArrives() throws IOException {
        server.createContext("/", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(503, 100);
            exchange.getResponseBody().flush();
        });
        var store = new S3ObjectStore(
                bucketUrl, "us-east-1", new S3Credentials(credentialsFile, "default"), Duration.ofMillis(500));
        assertThatThrownBy(() -> store.putObject("lease-1", "name", credentialsFile))
                .hasMessageContaining("did not finish an upload");
    }

    private S3ObjectStore createStore(String profileName) throws IOException {
        return new S3ObjectStore(bucketUrl, "us-east-1", new S3Credentials(credentialsFile, profileName));
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(status, 0);
        exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }

    private static String formatListing(String... keys) {
        return Stream.of(keys)
                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                .collect(Collectors.joining(
                        "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"));
    }

    @ParameterizedTest
    @CsvSource({"503,SlowDown", "500,InternalError", "502,''", "429,TooManyRequests", "400,RequestTimeout"})
    void repeatsEveryOperationAfterTemporaryErrors(int status, String errorCode) throws IOException {
        var requestCount = new AtomicInteger();
        server.createContext("/", exchange -> {
            if (requestCount.incrementAndGet() % 3 == 0) {
                sendResponse(exchange, 200, formatListing("lease-1/name"));
            } else {
                sendResponse(exchange, status, "<Error><Code>" + errorCode + "</Code></Error>");
            }
        });
        S3ObjectStore store = createStore("default");

        store.putObject("lease-1", "name", credentialsFile);
        assertThat(store.listNames("lease-1", "")).containsExactly("name");
        try (InputStream input = store.openObject("lease-1", "name")) {
            assertThat(input).hasContent(formatListing("lease-1/name"));
        }
        store.deleteObject("lease-1", "name");
        assertThat(requestCount).hasValue(12);
    }

    @Test
    @Timeout(60)
    void backsOffAndThenReportsPersistentThrottling() throws IOException {
        var requestCount = new AtomicInteger();
        server.createContext("/", exchange -> {
            requestCount.incrementAndGet();
            sendResponse(exchange, 503, "<Error><Code>SlowDown</Code></Error>");
        });

        assertThatThrownBy(() -> createStore("default").openObject("lease-1", "name"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("status=503 SlowDown");
        assertThat(requestCount).hasValueBetween(3, 16);
    }

    @Test
    void doesNotRepeatDeniedRequest() throws IOException {
        var requestCount = new AtomicInteger();
        server.createContext("/", exchange -> {
            requestCount.incrementAndGet();
            sendResponse(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
        });

        assertThatThrownBy(() -> createStore("default").openObject("lease-1", "name"))
                .hasMessageContaining("status=403 AccessDenied");
        assertThat(requestCount).hasValue(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"lease-1/a lease-1/b", "lease-1/b", "lease-1/d lease-1/c", "lease-2/c"})
    void refusesListingThatDoesNotAdvance(String keys) {
        server.createContext("/", exchange -> sendResponse(exchange, 200, formatListing(keys.split(" ", -1))));

        assertThatThrownBy(() -> createStore("default").listNames("lease-1", "b"))
                .hasMessageContaining("ListObjectsV2");
    }

    @Test
    void refusesRepeatedContinuationToken() {
        server.createContext(
                "/",
                exchange -> sendResponse(
                        exchange,
                        200,
                        "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken></ListBucketResult>"));

        assertThatThrownBy(() -> createStore("default").listNames("lease-1", ""))
                .hasMessageContaining("repeated continuation-token=t");
    }

    @Test
    void signsWithOneProfile() throws IOException {
        Files.writeString(credentialsFile, """
    [default]
    aws_access_key_id = default-key
    aws_secret_access_key = default-secret
    aws_session_token = default-token

    [staging]
    aws_access_key_id = staging-key
    aws_secret_access_key = staging-secret
    """);
        List<String> identities = new CopyOnWriteArrayList<>();
        server.createContext("/", exchange -> {
            identities.add(
                    exchange.getRequestHeaders().getFirst("Authorization").replaceFirst(".*Credential=([^/]+)/.*", "$1")
                            + " " + exchange.getRequestHeaders().getFirst("x-amz-security-token"));
            sendResponse(exchange, 200, "");
        });

        for (String profileName : List.of("default", "staging")) {
            createStore(profileName).putObject("lease-1", "name", credentialsFile);
            createStore(profileName).deleteObject("lease-1", "name");
        }

        assertThat(identities)
                .containsExactly(
                        "default-key default-token",
                        "default-key default-token",
                        "staging-key null",
                        "staging-key null");
        assertThatThrownBy(() -> createStore("production"))
                .hasMessageContainingAll("profile=production", "staging", "--archive-profile");
    }

    @Test
    void reportsInvalidCredentialsLineWithoutItsContent() throws IOException {
        Files.writeString(credentialsFile, "aws_access_key_id=a\naws_secret_access_key hidden\n");

        assertThatThrownBy(() -> createStore("default"))
                .hasMessageContaining("KEY=VALUE")
                .hasMessageNotContaining("hidden");
    }
}
