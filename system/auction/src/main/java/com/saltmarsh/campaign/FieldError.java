package com.saltmarsh.campaign;

/**
 * One invalid field of a campaign.
 *
 * @param path the JSON path, such as {@code creatives[0].width}
 * @param message the rejected value and the rule that it breaks
 */
public record FieldError(String path, String message) {
    private static final int MAX_VALUE_LENGTH = 80;

    /** Creates an error whose message starts with {@code value}, truncated if it is long. */
    public static FieldError of(String path, Object value, String rule) {
        return new FieldError(truncateText(path), "value=" + truncateText(value.toString()) + " " + rule);
    }

    private static String truncateText(String text) {
        return text.codePointCount(0, text.length()) <= MAX_VALUE_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_VALUE_LENGTH)) + "...";
    }

    @Override
    public String toString() {
        return path + ": " + message;
    }
}
