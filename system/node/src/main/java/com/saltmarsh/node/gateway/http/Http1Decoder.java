package com.saltmarsh.node.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.saltmarsh.wire.WireWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits the input of an HTTP/1 connection into requests. It copies only a line that spans two reads. */
final class Http1Decoder {
    /** The first line of the HTTP/2 connection preface. */
    static final byte[] HTTP2_LINE = "PRI * HTTP/2.0\r\n".getBytes(ISO_8859_1);

    private static final int MAX_REQUEST_LINE_BYTES = 4 << 10;
    private static final int MAX_CHUNK_LINE_BYTES = 512;
    private static final int CRLF_BYTES = 2;
    private static final String TOKEN = "[\\w!#$%&'*+.^`|~-]++";
    private static final Pattern CHUNK_LINE = Pattern.compile(
            "0*(\\p{XDigit}{1,7})(?:;" + TOKEN + "(?:=(?:" + TOKEN + "|\"(?:[\t -~&&[^\"\\\\]]|\\\\[\t -~])*+\"))?)*+");

    /** Receives each request as a head and then at least one part of content. */
    interface Listener {
        void onHead(RequestHead head, Persistence persistence);

        void onContent(byte[] bytes, int offset, int length, boolean isLast);

        /** Takes the input that follows {@link #HTTP2_LINE} at the start of the connection. Decoding has ended. */
        void onHttp2Preface(byte[] bytes, int offset, int length);
    }

    private enum State {
        BETWEEN_REQUESTS,
        REQUEST_LINE,
        HEADER,
        BODY,
        CHUNK_LINE,
        CHUNK,
        CHUNK_END,
        TRAILER,
        ENDED
    }

    private final Listener listener;
    private final HeadCache headCache;
    private State state = State.BETWEEN_REQUESTS;
    private boolean isFirstRequest = true;
    private long requestArrivalNanos;
    private @Nullable Http1HeadParser head;
    private @Nullable WireWriter partialLine;

    /** The rest of the body or chunk, or the limit of the remaining lines of this state, with their line ends. */
    private long remainingBytes;

    /** Where the current head starts in the current input; -1 if it started in an earlier one. */
    private int headStart = -1;

    Http1Decoder(Listener listener, HeadCache headCache) {
        this.headCache = headCache;
        this.listener = listener;
    }

    boolean isInsideRequest() {
        return state != State.BETWEEN_REQUESTS && state != State.ENDED;
    }

    boolean isInsideHead() {
        return state == State.REQUEST_LINE || state == State.HEADER;
    }

    /** Returns when the first byte of the current request arrived. */
    long getArrivalNanos() {
        return requestArrivalNanos;
    }

    /** Discards all further input. */
    void stopDecoding() {
        state = State.ENDED;
        partialLine = null;
    }

    /** After a refusal, the start of the next request is unknown, so the caller must call {@link #stopDecoding}. */
    void decodeInput(byte[] bytes, int offset, int length, long arrivalNanos) throws RequestRefusal {
        int end = offset + length;
        int position = offset;
        headStart = -1;
        while (position < end) {
            position = switch (state) {
                case BETWEEN_REQUESTS -> startRequest(bytes, position, end, arrivalNanos);
                case BODY, CHUNK -> readContent(bytes, position, end);
                case REQUEST_LINE, HEADER, CHUNK_LINE, CHUNK_END, TRAILER -> readLine(bytes, position, end);
                case ENDED -> end;
            };
        }
    }

    /** Some clients send an empty line after a body, which does not start a request. */
    private int startRequest(byte[] bytes, int position, int end, long arrivalNanos) {
        if (bytes[position] == '\r' || bytes[position] == '\n') {
            return position + 1;
        }
        requestArrivalNanos = arrivalNanos;
        HeadCache.Match match = headCache.findHead(bytes, position, end);
        if (match != null) {
            isFirstRequest = false;
            enterState(State.BODY, match.head().contentLength());
            submitHead(match.head(), match.persistence(), bytes);
            return match.end();
        }
        headStart = position;
        enterState(State.REQUEST_LINE, MAX_REQUEST_LINE_BYTES + CRLF_BYTES);
        return position;
    }

    private int readContent(byte[] bytes, int position, int end) {
        int length = (int) Math.min(remainingBytes, end - position);
        remainingBytes -= length;
        boolean isLast = remainingBytes == 0 && state == State.BODY;
        if (remainingBytes == 0) {
            enterState(isLast ? State.BETWEEN_REQUESTS : State.CHUNK_END, CRLF_BYTES);
        }
        listener.onContent(bytes, position, length, isLast);
        return position + length;
    }

    private int readLine(byte[] bytes, int start, int end) throws RequestRefusal {
        int index = findControlCharacter(bytes, start, end);
        boolean followsCarriageReturn = partialLine != null && partialLine.array()[partialLine.size() - 1] == '\r';
        if (followsCarriageReturn) {
            index = start;
        } else if (index < end) {
            requireSyntax(bytes[index++] == '\r');
        }
        boolean isComplete = index < end;
        requireSyntax(!isComplete || bytes[index++] == '\n');
        remainingBytes -= index - start;
        requireSyntax(remainingBytes >= 0);
        if (isComplete && partialLine == null) {
            parseLine(bytes, start, index - CRLF_BYTES);
        } else {
            WireWriter line = Objects.requireNonNullElseGet(partialLine, WireWriter::new);
            line.writeRaw(bytes, start, index - start);
            partialLine = isComplete ? null : line;
            if (isComplete) {
                parseLine(line.array(), 0, line.size() - CRLF_BYTES);
            }
        }
        if (state == State.HEADER && head == null) {
            stopDecoding();
            listener.onHttp2Preface(bytes, index, end - index);
        }
        return index;
    }

    /** Returns the index of the first control character other than a tab, or {@code end}. */
    private static int findControlCharacter(byte[] bytes, int start, int end) {
        for (int index = start; index < end; index++) {
            int value = bytes[index] & 0xff;
            if ((value < ' ' && value != '\t') || value == 0x7f) {
                return index;
            }
        }
        return end;
    }

    private void parseLine(byte[] line, int start, int end) throws RequestRefusal {
        switch (state) {
            case REQUEST_LINE -> {
                boolean isHttp2 = isFirstRequest
                        && Arrays.equals(line, start, end + CRLF_BYTES, HTTP2_LINE, 0, HTTP2_LINE.length);
                isFirstRequest = false;
                head = isHttp2 ? null : new Http1HeadParser(line, start, end);
                enterState(State.HEADER, BidServer.MAX_HEADER_BYTES);
            }
            case HEADER -> {
                if (start < end) {
                    Objects.requireNonNull(head).parseHeader(line, start, end);
                } else {
                    finishHead(Objects.requireNonNull(head), line, end + CRLF_BYTES);
                }
            }
            case CHUNK_LINE -> {
                Matcher fields = CHUNK_LINE.matcher(new String(line, start, end - start, ISO_8859_1));
                requireSyntax(fields.matches());
                int size = Integer.parseInt(fields.group(1), 16);
                enterState(size > 0 ? State.CHUNK : State.TRAILER, size > 0 ? size : BidServer.MAX_HEADER_BYTES);
            }
            case CHUNK_END -> enterState(State.CHUNK_LINE, MAX_CHUNK_LINE_BYTES);
            case TRAILER -> {
                if (start < end) {
                    requireSyntax(Http1HeadParser.findNameEnd(line, start, end) >= 0);
                } else {
                    enterState(State.BODY, 0);
                    readContent(line, 0, 0);
                }
            }
            default -> throw new IllegalStateException("state=%s has no lines".formatted(state));
        }
    }

    private void finishHead(Http1HeadParser parser, byte[] line, int headEnd) throws RequestRefusal {
        RequestHead requestHead = parser.createHead();
        head = null;
        if (parser.isChunked()) {
            enterState(State.CHUNK_LINE, MAX_CHUNK_LINE_BYTES);
        } else {
            enterState(State.BODY, requestHead.contentLength());
        }
        if (headStart >= 0 && parser.getLengthLineEnd() >= 0) {
            headCache.addHead(
                    line, headStart, parser.getLengthLineEnd(), headEnd, requestHead, parser.getPersistence());
        }
        submitHead(requestHead, parser.getPersistence(), line);
    }

    private void submitHead(RequestHead requestHead, Persistence persistence, byte[] line) {
        listener.onHead(requestHead, persistence);
        if (state == State.BODY && remainingBytes == 0) {
            readContent(line, 0, 0);
        }
    }

    private void enterState(State newState, long byteCount) {
        state = newState;
        remainingBytes = byteCount;
    }

    private void requireSyntax(boolean isValid) throws RequestRefusal {
        if (!isValid) {
            throw isInsideHead()
                    ? Http1HeadParser.createRefusal()
                    : new RequestRefusal(400, "the chunked body is malformed");
        }
    }
}
