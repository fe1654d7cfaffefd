package com.saltmarsh.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** The {@code Content-Encoding} of a request body. */
enum ContentCoding {
    IDENTITY,
    GZIP;

    /** Throws a problem with status 415 for any other coding. */
    static ContentCoding parseHeader(HttpExchange exchange) {
        String header = Objects.requireNonNullElse(exchange.getHeader("Content-Encoding"), "");
        return switch (header.toLowerCase(Locale.ROOT)) {
            case "", "identity" -> IDENTITY;
            case "gzip", "x-gzip" -> GZIP;
            default -> {
                exchange.setHeader("Accept-Encoding", "gzip");
                throw new HttpProblem(415, "Content-Encoding=%s must be gzip or absent".formatted(header));
            }
        };
    }

    /** Decompresses at most {@code maxBodyBytes}. It can take a second, so it must not run on an event loop. */
    byte[] decodeBody(byte[] body, int maxBodyBytes) {
        if (this == IDENTITY && body.length >= 2 && body[0] == 0x1F && body[1] == (byte) 0x8B) {
            throw new HttpProblem(400, "the body is gzip data, but the header Content-Encoding: gzip is missing");
        }
        if (this == IDENTITY || body.length == 0) {
            return body;
        }
        try (var input = new StrictGzipInputStream(body)) {
            byte[] content = input.readNBytes(maxBodyBytes);
            if (input.read() >= 0) {
                throw new HttpProblem(413, "the decompressed request body exceeds maxBodyBytes=" + maxBodyBytes);
            }
            return content;
        } catch (IOException exception) {
            throw new HttpProblem(
                    400, "Content-Encoding is gzip, but the body is not complete, valid gzip data: " + exception);
        }
    }

    /**
     * The superclass recurses for each consecutive empty member, which would overflow the stack. It also takes a later
     * member's invalid header for the end of the data, which would import part of a file.
     */
    private static final class StrictGzipInputStream extends GZIPInputStream {
        private static final int MAX_DEPTH = 64;
        private static final int TRAILER_BYTES = 8;

        private int depth;
        private int unbufferedByteCount;

        StrictGzipInputStream(byte[] compressed) throws IOException {
            super(new ByteArrayInputStream(compressed), 64 << 10);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (++depth > MAX_DEPTH) {
                throw new ZipException("more than %d consecutive members are empty".formatted(MAX_DEPTH));
            }
            int byteCount = super.read(bytes, offset, length);
            depth--;
            int trailingByteCount = byteCount < 0 ? unbufferedByteCount + inf.getRemaining() - TRAILER_BYTES : 0;
            if (trailingByteCount > 0) {
                throw new ZipException("the last %d bytes are not a gzip member".formatted(trailingByteCount));
            }
            return byteCount;
        }

        @Override
        protected void fill() throws IOException {
            super.fill();
            unbufferedByteCount = in.available();
        }
    }
}
