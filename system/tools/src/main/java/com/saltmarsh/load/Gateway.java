package com.saltmarsh.load;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;

/** A gateway's address and health, shared by all threads of a generator. */
final class Gateway {
    static final String BID_PATH = "/openrtb2/bid";

    final String url;
    final URI uri;
    /** A bid request up to the value of {@code Content-Length}. */
    final byte[] requestHead;

    final Http2Headers http2Headers;

    /** Cleared by any thread that sees the gateway fail, and set by a successful readiness probe. */
    volatile boolean isHealthy = true;
    /** Whether the gateway's last answer was an {@code unavailable} no-bid. */
    volatile boolean isRefusing;

    private volatile InetSocketAddress address;

    Gateway(String url, String bidToken) {
        this.url = url;
        uri = URI.create(url);
        int defaultPort = usesTls() ? 443 : 80;
        address = new InetSocketAddress(uri.getHost(), uri.getPort() < 0 ? defaultPort : uri.getPort());
        requestHead = String.join(
                        "\r\n",
                        "POST " + BID_PATH + " HTTP/1.1",
                        "Host: " + uri.getAuthority(),
                        "Authorization: Bearer " + bidToken,
                        "Content-Type: application/json",
                        "X-OpenRTB-Version: 2.6",
                        "Content-Length: ")
                .getBytes(StandardCharsets.US_ASCII);
        http2Headers = new DefaultHttp2Headers()
                .method(AsciiString.of("POST"))
                .scheme(AsciiString.of(uri.getScheme()))
                .authority(AsciiString.of(uri.getAuthority()))
                .path(AsciiString.of(BID_PATH))
                .add(HttpHeaderNames.AUTHORIZATION, AsciiString.of("Bearer " + bidToken))
                .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .add(AsciiString.of("x-openrtb-version"), AsciiString.of("2.6"));
    }

    boolean usesTls() {
        return uri.getScheme().equals("https");
    }

    InetSocketAddress getAddress() {
        return address;
    }

    /** Blocks on the name service, so event loops must not call it. */
    void resolveAddress() {
        address = new InetSocketAddress(uri.getHost(), address.getPort());
    }
}
