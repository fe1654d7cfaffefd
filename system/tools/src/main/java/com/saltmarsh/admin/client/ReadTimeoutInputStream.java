package com.saltmarsh.admin.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Closes a response body whose read blocks for too long. The timeout of the JDK's client ends with the headers. */
final class ReadTimeoutInputStream extends InputStream {
    private final InputStream body;
    private final Duration timeout;

    ReadTimeoutInputStream(InputStream body, Duration timeout) {
        this.body = body;
        this.timeout = timeout;
    }

    @Override
    public int read() throws IOException {
        var buffer = new byte[1];
        return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        var hasTimedOut =
                new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toNanos(), TimeUnit.NANOSECONDS);
        var _ = hasTimedOut.thenAccept(this::closeAfterTimeout);
        try {
            return body.read(buffer, offset, length);
        } catch (IOException exception) {
            throw hasTimedOut.isDone()
                    ? new HttpTimeoutException("the wallet's response stalled for %d s".formatted(timeout.toSeconds()))
                    : exception;
        } finally {
            hasTimedOut.complete(false);
        }
    }

    @Override
    public void close() throws IOException {
        body.close();
    }

    private void closeAfterTimeout(boolean hasTimedOut) {
        try {
            if (hasTimedOut) {
                body.close();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
