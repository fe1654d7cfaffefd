package com.saltmarsh.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.regex.Pattern;

/** The path and query of a request. RFC 9112 also requires the absolute form, which some proxies send. */
public final class RequestTarget {
    private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("(?i)^https?://[^/?]*");

    private RequestTarget() {}

    public static QueryStringDecoder parse(String target) {
        return new QueryStringDecoder(SCHEME_AND_AUTHORITY.matcher(target).replaceFirst(""));
    }
}
