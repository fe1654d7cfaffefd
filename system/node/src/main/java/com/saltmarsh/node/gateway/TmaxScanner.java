package com.saltmarsh.node.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.saltmarsh.openrtb.BidRequestParser;
import java.time.Duration;

/**
 * Finds a {@code tmax} below the gateway's deadline in a request that only a standalone bidder will parse, so that its
 * no-bid is in time even if that bidder is late. A vectorized text search spares most requests the JSON scan.
 */
final class TmaxScanner {
    private static final String NAME = "\"tmax\"";
    private static final int MAX_DIGITS = 9;

    private final BidRequestParser parser = new BidRequestParser();
    private final long deadlineMillis;

    TmaxScanner(Duration deadline) {
        deadlineMillis = deadline.toMillis();
    }

    /** Returns 0 if the request has no {@code tmax}, and may return 0 if that is not below the deadline. */
    int findShortTmaxMillis(byte[] body) {
        var text = new String(body, ISO_8859_1);
        // A letter of the name may be escaped.
        boolean needsScan = text.indexOf('\\') >= 0 && (text.contains("\\u006") || text.contains("\\u007"));
        for (int index = text.indexOf(NAME); index >= 0 && !needsScan; index = text.indexOf(NAME, index + 1)) {
            needsScan = !isLongInteger(body, index + NAME.length());
        }
        return needsScan ? parser.findTmaxMillis(body) : 0;
    }

    /** Returns whether the member's value is a plain integer of at least the deadline. */
    private boolean isLongInteger(byte[] body, int nameEnd) {
        int index = nameEnd;
        while (index < body.length && (body[index] == ':' || body[index] == ' ')) {
            index++;
        }
        int end = Math.min(index + MAX_DIGITS, body.length);
        long value = 0;
        for (; index < end && body[index] >= '0' && body[index] <= '9'; index++) {
            value = value * 10 + body[index] - '0';
        }
        return value >= deadlineMillis
                && index < end
                && (body[index] == ',' || body[index] == '}' || body[index] <= ' ');
    }
}
