package com.saltmarsh.node.gateway.http;

import org.jspecify.annotations.Nullable;

/**
 * What the server needs of a request's head in any HTTP version. Of a repeated header, the first value counts.
 *
 * @param contentLength 0 if the header is absent
 */
record RequestHead(
        String method,
        String target,
        @Nullable String authorization,
        @Nullable String contentType,
        @Nullable String contentEncoding,
        long contentLength,
        boolean expectsContinue) {
    RequestHead withContentLength(long newLength) {
        return new RequestHead(method, target, authorization, contentType, contentEncoding, newLength, expectsContinue);
    }
}
