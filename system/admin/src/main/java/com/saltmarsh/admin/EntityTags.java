package com.saltmarsh.admin;

import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import java.util.List;

/** The conditional headers of RFC 9110. A version is an entity tag without its quotation marks. */
final class EntityTags {
    private EntityTags() {}

    static String formatTag(String version) {
        return '"' + version + '"';
    }

    static boolean matchesAnyVersion(HttpExchange exchange) {
        return "*".equals(exchange.getHeader("If-Match"));
    }

    /** Returns whether {@code header} is {@code *} or lists {@code version}. */
    static boolean matchesVersion(String header, String version) {
        return header.equals("*") || List.of(header.split("\\s*,\\s*")).contains(formatTag(version));
    }

    /**
     * Throws status 428 without {@code If-Match}, and 412 unless it matches {@code version}. The caller must have the
     * same version checked when the write takes effect.
     *
     * @param subject what has the version, such as {@code node gateway-1}
     * @param source where a client reads the version
     */
    static void requireVersion(HttpExchange exchange, String subject, String version, String source) {
        String header = exchange.getHeader("If-Match");
        if (header == null) {
            throw new HttpProblem(
                    428,
                    "this write needs the version of %s, so that it cannot undo a later one; send %s as If-Match: \"VERSION\", or If-Match: * to accept any version"
                            .formatted(subject, source));
        }
        if (!matchesVersion(header, version)) {
            throw new HttpProblem(
                    412,
                    "If-Match=%s does not hold, because %s has version=%s; nothing was changed, so check the current state and repeat the write"
                            .formatted(header, subject, formatTag(version)));
        }
    }
}
