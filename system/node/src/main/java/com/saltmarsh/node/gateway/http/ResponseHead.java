package com.saltmarsh.node.gateway.http;

import com.saltmarsh.http.HttpDate;
import com.saltmarsh.protocol.model.NoBidReason;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The status of a response, and the headers that depend on neither its length nor its connection. The heads of bids and
 * no-bids are encoded once per second, when their {@code Date} changes.
 */
public final class ResponseHead {
    static final ResponseHead CONTINUE = new ResponseHead(100, List.of());

    private static final int MAX_ERROR_LENGTH = 512;
    private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

    // Threads may race to replace a cached head, which is safe because all its fields are final.
    private static final ResponseHead[] NO_BID_HEADS = Arrays.stream(NoBidReason.values())
            .map(ResponseHead::createNoBidHead)
            .toArray(ResponseHead[]::new);
    private static ResponseHead bidHead = createBidHead();

    /** The HTTP/1.1 form, up to the value of {@code Content-Length} or else to the end of the last header's value. */
    final byte[] http1Prefix;

    final Http2Headers http2Headers = new DefaultHttp2Headers();

    private final int status;
    private final HttpDate date = HttpDate.getCurrent();
    private final List<Map.Entry<String, String>> headers;

    private ResponseHead(int status, List<Map.Entry<String, String>> otherHeaders) {
        this.status = status;
        headers = new ArrayList<>(otherHeaders);
        if (status >= 200) {
            headers.add(Map.entry("Date", date.text()));
        }
        var text = new StringBuilder("HTTP/1.1 ").append(HttpResponseStatus.valueOf(status));
        headers.forEach(header ->
                text.append("\r\n").append(header.getKey()).append(": ").append(header.getValue()));
        http1Prefix = text.append(hasContentLength() ? "\r\nContent-Length: " : "")
                .toString()
                .getBytes(StandardCharsets.US_ASCII);
        http2Headers.status(AsciiString.of(Integer.toString(status)));
        headers.forEach(header ->
                http2Headers.add(AsciiString.of(header.getKey()).toLowerCase(), AsciiString.of(header.getValue())));
    }

    static ResponseHead forBid() {
        if (bidHead.isOutdated()) {
            bidHead = createBidHead();
        }
        return bidHead;
    }

    static ResponseHead forNoBid(NoBidReason reason) {
        if (NO_BID_HEADS[reason.ordinal()].isOutdated()) {
            NO_BID_HEADS[reason.ordinal()] = createNoBidHead(reason);
        }
        return NO_BID_HEADS[reason.ordinal()];
    }

    private static ResponseHead createBidHead() {
        return forDocument(200, "application/json");
    }

    private static ResponseHead createNoBidHead(NoBidReason reason) {
        return new ResponseHead(204, List.of(Map.entry("X-No-Bid-Reason", reason.getHeaderValue())));
    }

    private boolean isOutdated() {
        return date.epochSecond() != HttpDate.getCurrent().epochSecond();
    }

    static ResponseHead forDocument(int status, String contentType) {
        return new ResponseHead(status, List.of(Map.entry("Content-Type", contentType)));
    }

    static ResponseHead forError(int status, String error) {
        List<Map.Entry<String, String>> headers = new ArrayList<>();
        String shortError = error.substring(0, Math.min(error.length(), MAX_ERROR_LENGTH));
        headers.add(Map.entry(
                "X-Error", UNPRINTABLE.matcher(shortError).replaceAll("?").strip()));
        if (status == 401) {
            headers.add(Map.entry("WWW-Authenticate", "Bearer"));
        } else if (status == 405) {
            headers.add(Map.entry("Allow", "POST"));
        }
        return new ResponseHead(status, headers);
    }

    public int getStatus() {
        return status;
    }

    public List<Map.Entry<String, String>> getHeaders() {
        return headers;
    }

    public boolean hasContentLength() {
        return status >= 200 && status != 204;
    }
}
