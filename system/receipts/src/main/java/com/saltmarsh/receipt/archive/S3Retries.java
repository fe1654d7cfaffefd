package com.saltmarsh.receipt.archive;

import dev.failsafe.Failsafe;
import dev.failsafe.FailsafeException;
import dev.failsafe.RetryPolicy;
import dev.failsafe.function.CheckedSupplier;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Repeats S3 requests that failed for a temporary reason. Every request of the archive is idempotent. */
final class S3Retries {
    /** Leaves time for the last attempt within the 10 s in which a store must answer a scan. */
    private static final Duration MAX_DURATION = Duration.ofSeconds(4);

    private static final RetryPolicy<Object> POLICY = RetryPolicy.builder()
            .handle(TemporaryFailure.class)
            .withBackoff(Duration.ofMillis(50), Duration.ofSeconds(1))
            .withJitter(0.5)
            .withMaxAttempts(-1)
            .withMaxDuration(MAX_DURATION)
            .build();

    /** Some servers send these with status 400 or 403. */
    private static final Set<String> TEMPORARY_ERROR_CODES =
            Set.of("RequestTimeout", "SlowDown", "Throttling", "ThrottlingException", "RequestLimitExceeded");

    /** A lost connection, a timeout, throttling or a server error. */
    static final class TemporaryFailure extends IOException {
        TemporaryFailure(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    private S3Retries() {}

    static boolean isTemporaryError(int status, String errorCode) {
        return status / 100 == 5 || status == 408 || status == 429 || TEMPORARY_ERROR_CODES.contains(errorCode);
    }

    /** Throws the failure of the last attempt. */
    static <T> T runWithRetries(CheckedSupplier<T> request) throws IOException {
        try {
            return Failsafe.with(POLICY).get(request);
        } catch (FailsafeException exception) {
            throw exception.getCause() instanceof IOException cause
                    ? cause
                    : new InterruptedIOException("the S3 request was interrupted");
        }
    }
}
