package com.saltmarsh.receipt.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
        assertThatThrownBy(() -> new S3ObjectStore("http://object_store:9000/bucket", "us-east-1", credentialsFile))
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
        assertThat(new S3ObjectStore(bucketUrl, "us-east-1", credentialsFile).listNames("lease-1", ""))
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
        var store = new S3ObjectStore(bucketUrl, "us-east-1", credentialsFile, Duration.ofMillis(500));
        assertThatThrownBy(() -> store.putObject("lease-1", "name", credentialsFile))
                .hasMessageContaining("did not finish an upload");
    }
}
