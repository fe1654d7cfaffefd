package com.saltmarsh.cli;

import com.saltmarsh.process.UsageException;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.receipt.archive.S3Credentials;
import com.saltmarsh.receipt.archive.S3ObjectStore;
import com.saltmarsh.receipt.storage.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the nodes that store receipts. */
final class ArchiveOptions {
    @Option(
            names = "--archive",
            paramLabel = "DIR|URL",
            description =
                    "Move old receipts to a directory that all nodes share, or to S3-compatible storage:%nhttps://HOST/BUCKET[/PREFIX]%nGive every gateway and wallet replica the same value. Default: keep all receipts on the nodes.")
    private @Nullable String location;

    @Option(
            names = "--archive-after-hours",
            paramLabel = "N",
            defaultValue = "24",
            description = "The age at which receipts leave this node's disk. Default: ${DEFAULT-VALUE}.")
    private int minimumAgeHours;

    @Option(
            names = "--archive-credentials",
            paramLabel = "FILE",
            description =
                    "For S3: a file with the lines aws_access_key_id=... and aws_secret_access_key=..., which may change while the node runs.")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--archive-profile",
            paramLabel = "NAME",
            defaultValue = S3Credentials.DEFAULT_PROFILE,
            description =
                    "For S3: the section of the credentials file, which has the format of ~/.aws/credentials. Default: ${DEFAULT-VALUE}.")
    private String profileName;

    @Option(
            names = "--archive-region",
            paramLabel = "REGION",
            defaultValue = "us-east-1",
            description = "For S3: the bucket's region. Default: ${DEFAULT-VALUE}.")
    private String region;

    /** Returns null without {@code --archive}. It does not access the archive, whose outage must not stop a start. */
    @Nullable
    ArchiveConfig createConfig() throws IOException {
        if (minimumAgeHours < 0) {
            throw new UsageException("--archive-after-hours=%d must not be negative".formatted(minimumAgeHours));
        }
        Duration minimumAge = Duration.ofHours(minimumAgeHours);
        if (location != null && location.contains("://")) {
            if (credentialsFile == null) {
                throw new UsageException(
                        "--archive with a URL, of the form https://HOST/BUCKET[/PREFIX], needs --archive-credentials");
            }
            return new ArchiveConfig(
                    new S3ObjectStore(location, region, new S3Credentials(credentialsFile, profileName)), minimumAge);
        }
        if (credentialsFile != null) {
            throw new UsageException("--archive-credentials needs --archive=https://HOST/BUCKET[/PREFIX]");
        }
        if (location != null && !Path.of(location).isAbsolute()) {
            throw new UsageException(
                    "--archive=%s must be an absolute path, or a URL of the form https://HOST/BUCKET[/PREFIX]"
                            .formatted(location));
        }
        return location == null ? null : new ArchiveConfig(new DirectoryObjectStore(Path.of(location)), minimumAge);
    }
}
