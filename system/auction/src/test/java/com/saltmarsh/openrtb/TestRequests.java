package com.saltmarsh.openrtb;

import static java.nio.charset.StandardCharsets.UTF_8;

/** Creates requests for tests. */
public final class TestRequests {
    private TestRequests() {}

    /** Parses a valid request, whose JSON may be written with single quotes. */
    public static BidRequest parseRequest(String json) {
        byte[] body = json.replace('\'', '"').getBytes(UTF_8);
        try {
            return new BidRequestParser().parse(body, 0, body.length);
        } catch (InvalidRequestException exception) {
            throw new AssertionError("json=" + json, exception);
        }
    }
}
