package com.saltmarsh.node.gateway.http;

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

/** The status of a response, and the headers that depend on neither its length nor its connection. */
public final class ResponseHead {
    static final ResponseHead BID = forDocument(200, "application/json");
    static final ResponseHead CONTINUE = new ResponseHead(100, List.of());

    private static final int MAX_ERROR_LENGTH = 512;
    private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");
    private static final ResponseHead[] NO_BIDS = Arrays.stream(NoBidReason.values())
            .map(reason -> new ResponseHead(204, List.of(Map.entry("X-No-Bid-Reason", reason.getHeaderValue()))))
            .toArray(ResponseHead[]::new);

    /** The HTTP/1.1 form, up to the value of {@code Content-Length} or else to the end of the last header's value. */
    final byte[] http1Prefix;

    final Http2Headers http2Headers = new DefaultHttp2Headers();

    private final int status;
    private final List<Map.Entry<String, String>> headers;

    private ResponseHead(int status, List<Map.Entry<String, String>> headers) {
        this.status = status;
        this.headers = headers;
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

    static ResponseHead forNoBid(NoBidReason reason) {
        return NO_BIDS[reason.ordinal()];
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
        return new ResponseHead(status, List.copyOf(headers));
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
