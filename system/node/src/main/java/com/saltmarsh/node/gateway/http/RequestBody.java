package com.saltmarsh.node.gateway.http;

import static com.saltmarsh.node.gateway.http.BidServer.MAX_BODY_BYTES;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Checks, collects and decompresses the body of one request. */
final class RequestBody {
    private static final Pattern JSON_MEDIA_TYPE =
            Pattern.compile("(?:(?:application|text)/(?:[\\w.-]+\\+)?json\\s*(?:;.*)?)?", Pattern.CASE_INSENSITIVE);

    /** Each member costs time and a stack frame, even if it is empty. */
    private static final int MAX_GZIP_MEMBERS = 64;

    /** File names and empty blocks cost time and yield nothing. */
    private static final int MAX_GZIP_OVERHEAD_BYTES = 4096;

    private final BodyMemory memory;
    private final BodyMemory.Holder holder;
    private @Nullable ByteArrayOutputStream earlierParts;
    final boolean isGzip;

    RequestBody(RequestHead head, BodyMemory memory, BodyMemory.Holder holder) throws RequestRefusal {
        this.holder = holder;
        this.memory = memory;
        String contentType = head.contentType();
        if (contentType != null
                && !contentType.equals("application/json")
                && !JSON_MEDIA_TYPE.matcher(contentType).matches()) {
            throw new RequestRefusal(415, "Content-Type=" + contentType + " must be application/json");
        }
        String encoding = Objects.requireNonNullElse(head.contentEncoding(), "");
        isGzip = switch (encoding.toLowerCase(Locale.ROOT)) {
            case "", "identity" -> false;
            case "gzip", "x-gzip" -> true;
            default -> throw new RequestRefusal(415, "Content-Encoding=" + encoding + " must be gzip or absent");
        };
        checkEncodedLength(head.contentLength());
    }

    void appendPart(byte[] bytes, int offset, int length) throws RequestRefusal {
        if (earlierParts == null) {
            earlierParts = new ByteArrayOutputStream();
        }
        checkEncodedLength((long) earlierParts.size() + length);
        earlierParts.write(bytes, offset, length);
        memory.addBytes(holder, length);
    }

    /** Returns the whole body, which needs {@link #decompressBody} if {@link #isGzip}. */
    byte[] finishBody(byte[] bytes, int offset, int length) throws RequestRefusal {
        byte[] body = Arrays.copyOfRange(bytes, offset, offset + length);
        ByteArrayOutputStream parts = earlierParts;
        if (parts != null) {
            discardParts();
            parts.writeBytes(body);
            body = parts.toByteArray();
        }
        checkEncodedLength(body.length);
        if (!isGzip && body.length >= 2 && body[0] == 0x1f && body[1] == (byte) 0x8b) {
            throw new RequestRefusal(400, "the body is gzip data, but the header Content-Encoding: gzip is missing");
        }
        return body;
    }

    void discardParts() {
        if (earlierParts != null) {
            memory.releaseBytes(holder);
            earlierParts = null;
        }
    }

    static byte[] decompressBody(byte[] compressed) throws RequestRefusal {
        var source = new CompressedInput(compressed);
        try (var input = new BoundedGzipInputStream(source)) {
            byte[] body = input.readNBytes(MAX_BODY_BYTES + 1);
            checkLength(body.length, MAX_BODY_BYTES, "decompressed body");
            if (input.memberCount > MAX_GZIP_MEMBERS) {
                throw new RequestRefusal(413, "the body exceeds the limit of " + MAX_GZIP_MEMBERS + " gzip members");
            }
            source.checkOverhead();
            return body;
        } catch (IOException _) {
            source.checkOverhead();
            throw new RequestRefusal(400, "Content-Encoding is gzip, but the body is not complete, valid gzip data");
        }
    }

    private void checkEncodedLength(long byteCount) throws RequestRefusal {
        // Content that does not compress grows a little.
        checkLength(byteCount, MAX_BODY_BYTES + (isGzip ? MAX_GZIP_OVERHEAD_BYTES : 0), "body");
    }

    private static void checkLength(long byteCount, int maxBytes, String subject) throws RequestRefusal {
        if (byteCount > maxBytes) {
            throw new RequestRefusal(413, "the " + subject + " exceeds the limit of " + maxBytes + " bytes");
        }
    }

    /** Ends early after {@link #MAX_GZIP_OVERHEAD_BYTES} without output. */
    private static final class CompressedInput extends ByteArrayInputStream {
        CompressedInput(byte[] compressed) {
            super(compressed, 0, MAX_GZIP_OVERHEAD_BYTES);
        }

        void extendAfterOutput() {
            count = Math.min(buf.length, pos + MAX_GZIP_OVERHEAD_BYTES);
        }

        void checkOverhead() throws RequestRefusal {
            if (pos == count && count < buf.length) {
                throw new RequestRefusal(
                        413,
                        "the body exceeds the limit of " + MAX_GZIP_OVERHEAD_BYTES + " gzip bytes without content");
            }
        }
    }

    /** Ends the input at the first member above {@link #MAX_GZIP_MEMBERS}. */
    private static final class BoundedGzipInputStream extends GZIPInputStream {
        private final CompressedInput source;
        int memberCount;

        BoundedGzipInputStream(CompressedInput source) throws IOException {
            super(source);
            this.source = source;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            // The superclass resets the inflater and calls this method for each further member.
            if (length > 0 && inf.getBytesRead() == 0) {
                memberCount++;
            }
            int byteCount = memberCount > MAX_GZIP_MEMBERS ? -1 : super.read(bytes, offset, length);
            if (byteCount > 0) {
                source.extendAfterOutput();
            }
            return byteCount;
        }
    }
}
