package com.saltmarsh.receipt.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.receipt.storage.DirectoryObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectStoreTest {
    @TempDir
    Path directory;

    private Path writeSource(byte... content) throws IOException {
        return Files.write(directory.resolve("source"), content);
    }

    private void assertContract(ObjectStore store) throws IOException {
        assertThat(store.listNames("lease-1", "")).isEmpty();
        var content = new byte[3_000_000];
        new Random(1).nextBytes(content);
        store.putObject("lease-1", "b_-1.segment", writeSource(content));
        store.putObject("lease-1", "a", writeSource((byte) 1));
        store.putObject("lease-10", "c", writeSource((byte) 2));
        assertThat(store.listNames("lease-1", "")).containsExactly("a", "b_-1.segment");
        assertThat(store.listNames("lease-1", "a")).containsExactly("b_-1.segment");
        try (InputStream input = store.openObject("lease-1", "b_-1.segment")) {
            assertThat(input).hasBinaryContent(content);
        }
        store.deleteObject("lease-1", "a");
        store.deleteObject("lease-1", "a");
        assertThatThrownBy(() -> store.openObject("lease-1", "a")).isInstanceOf(IOException.class);
        assertThat(store.listNames("lease-1", "")).containsExactly("b_-1.segment");
    }

    @Test
    void storesObjectsInDirectory() throws IOException {
        assertContract(new DirectoryObjectStore(directory));
    }

    @Test
    void storesObjectsOnS3ServerAndNamesItsErrors() throws IOException {
        ObjectStore store;
        try (var server = new MinioServer(directory)) {
            store = new S3ObjectStore(
                    server.bucketUrl, "us-east-1", new S3Credentials(server.credentialsFile, "default"));
            assertContract(store);
            assertContract(new S3ObjectStore(
                    server.bucketUrl + "/cluster-a/b/",
                    "us-east-1",
                    new S3Credentials(server.credentialsFile, "default")));
            assertThatThrownBy(() -> new S3ObjectStore(
                                    server.bucketUrl + "-typo",
                                    "us-east-1",
                                    new S3Credentials(server.credentialsFile, "default"))
                            .listNames("lease-1", ""))
                    .hasMessageContaining("NoSuchBucket");
            Files.writeString(server.credentialsFile, "aws_secret_access_key = rotated\n", StandardOpenOption.APPEND);
            assertThatThrownBy(() -> store.putObject("lease-1", "a", writeSource((byte) 1)))
                    .hasMessageContaining("SignatureDoesNotMatch");
        }
        assertThatThrownBy(() -> store.listNames("lease-1", ""))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("cannot reach");
    }

    @Test
    void refusesInvalidSettingsWithoutOtherSourcesOfCredentials() throws IOException {
        Path file = Files.writeString(directory.resolve("credentials"), "");
        for (String url : List.of("s3://bucket/prefix", "http://127.0.0.1", "http://key:secret@127.0.0.1/bucket")) {
            assertThatThrownBy(() -> new S3ObjectStore(url, "us-east-1", new S3Credentials(file, "default")))
                    .hasMessageContaining("HOST[:PORT]/BUCKET");
        }
        assertThatThrownBy(() ->
                        new S3ObjectStore("http://127.0.0.1/bucket", "us-east-1", new S3Credentials(file, "default")))
                .hasMessageContaining("aws_access_key_id");
    }
}
