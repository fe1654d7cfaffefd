package com.saltmarsh.node.gateway.http;

import java.nio.charset.StandardCharsets;

/** What an HTTP/1 response says about its connection. */
enum Persistence {
    DEFAULT(""),
    /** HTTP/1.0 keeps a connection only if both ends say so. */
    EXPLICIT_KEEP_ALIVE("\r\nConnection: keep-alive"),
    CLOSE("\r\nConnection: close");

    /** Follows the value of the last other header. */
    @SuppressWarnings("ImmutableEnumChecker")
    final byte[] headEnd;

    Persistence(String header) {
        headEnd = (header + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII);
    }
}
