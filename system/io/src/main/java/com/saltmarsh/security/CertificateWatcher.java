package com.saltmarsh.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads certificates again when their files change. It compares contents, because a mounted Kubernetes secret changes by
 * a symbolic link in another directory, and a copy can keep a modification time.
 */
public final class CertificateWatcher<T> {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateWatcher.class);

    /** A certificate and its key are not replaced at one instant, so one failure is not reported. */
    private static final int REPORTED_FAILURE_COUNT = 2;

    /** Reads and validates the certificates and their key. */
    @FunctionalInterface
    public interface Loader<T> {
        T loadCertificates() throws IOException;
    }

    /**
     * What is in use.
     *
     * @param checksum the result of {@link #computeChecksum} for the files that {@code value} was loaded from
     * @param isCurrent false while the files have another content, which cannot be loaded
     */
    public record Status<T>(T value, String checksum, Instant expiry, boolean isCurrent) {
        Status<T> withCurrent(boolean newIsCurrent) {
            return new Status<>(value, checksum, expiry, newIsCurrent);
        }
    }

    private final List<Path> certificateFiles;
    private final Loader<T> loader;
    private volatile Status<T> status;
    private int failureCount;

    /** Runs {@code loader}. A key needs no watching, because it is usable only with its certificate. */
    public CertificateWatcher(List<Path> certificateFiles, Loader<T> loader) throws IOException {
        this.certificateFiles = certificateFiles;
        this.loader = loader;
        status = loadStatus();
    }

    /** Identifies the content of {@code files}, so that an operator can see which nodes have loaded them. */
    public static String computeChecksum(List<Path> files) throws IOException {
        var checksum = new CRC32C();
        for (Path file : files) {
            checksum.update(Files.readAllBytes(file));
        }
        return "%08x".formatted(checksum.getValue());
    }

    public Status<T> getStatus() {
        return status;
    }

    /** Keeps the previous certificates after a failure. Call it periodically, from one thread. */
    public void reloadIfChanged() {
        try {
            if (computeChecksum(certificateFiles).equals(status.checksum())) {
                status = status.withCurrent(true);
            } else {
                status = loadStatus();
                LOG.info(
                        "Loaded files={} with checksum={} and expiry={}",
                        certificateFiles,
                        status.checksum(),
                        status.expiry());
            }
            failureCount = 0;
        } catch (IOException | RuntimeException exception) {
            // A parser can throw anything for a partly written file, which must not stop a running node.
            if (++failureCount == REPORTED_FAILURE_COUNT) {
                status = status.withCurrent(false);
                LOG.warn(
                        "Keeping the previous certificates, because files={} are unusable: {}",
                        certificateFiles,
                        exception.toString());
            }
        }
    }

    /** The checksum is read first, so the next check finds a change during the loading. */
    private Status<T> loadStatus() throws IOException {
        String checksum = computeChecksum(certificateFiles);
        T value = loader.loadCertificates();
        List<Instant> expiries = new ArrayList<>();
        for (Path file : certificateFiles) {
            expiries.add(Certificates.readExpiry(file));
        }
        return new Status<>(value, checksum, Collections.min(expiries), /* isCurrent= */ true);
    }
}
