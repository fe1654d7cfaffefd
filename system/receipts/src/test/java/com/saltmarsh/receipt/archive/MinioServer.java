package com.saltmarsh.receipt.archive;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** A real S3 server on loopback, with one bucket. The test is skipped unless {@code minio} is on the PATH. */
public final class MinioServer implements AutoCloseable {
    private static final String ACCESS_KEY = "test-access-key";
    private static final String SECRET_KEY = "test/secret+key";

    public final String bucketUrl;
    public final Path credentialsFile;
    private final Process process;

    public MinioServer(Path directory) throws IOException {
        assumeTrue(
                Stream.of(System.getenv("PATH").split(":", -1))
                        .anyMatch(entry -> Files.isExecutable(Path.of(entry, "minio"))),
                "minio is not installed");
        int port;
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        bucketUrl = "http://127.0.0.1:" + port + "/receipts";
        credentialsFile = Files.writeString(
                directory.resolve("credentials"),
                "[default]\naws_access_key_id = " + ACCESS_KEY + "\naws_secret_access_key = " + SECRET_KEY + "\n");
        var builder = new ProcessBuilder(
                        "minio",
                        "server",
                        "--quiet",
                        "--address",
                        "127.0.0.1:" + port,
                        directory.resolve("minio").toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        directory.toString(),
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_CALLHOME_ENABLE",
                        "off"));
        process = builder.start();
        try {
            waitUntil(this::tryCreateBucket);
        } catch (AssertionError error) {
            close();
            throw error;
        }
    }

    private boolean tryCreateBucket() {
        try {
            return Client.s3()
                    .region("us-east-1")
                    .accessKey(ACCESS_KEY)
                    .secretKey(SECRET_KEY)
                    .retryMaxAttempts(1)
                    .build()
                    .url(bucketUrl)
                    .method(HttpMethod.PUT)
                    .response()
                    .isOk();
        } catch (RuntimeException _) {
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
