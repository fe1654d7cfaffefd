package com.saltmarsh.openrtb;

/** A refused bid request. The message is short printable ASCII, so it is safe as an HTTP header value. */
public final class InvalidRequestException extends Exception {
    public static final int MAX_MESSAGE_LENGTH = 200;

    private static final int MAX_PATH_LENGTH = MAX_MESSAGE_LENGTH / 3;
    private static final int MAX_VALUE_LENGTH = 40;

    private final String message;

    /**
     * Creates the error of a value, or of its field {@code childName} if that is not empty.
     *
     * @param path such as {@code .imp[0]}, or empty for the root
     */
    public InvalidRequestException(String path, String childName, String cause) {
        super(null, null, false, false);
        String fullPath = truncateText(childName.isEmpty() ? path : path + "." + childName, MAX_PATH_LENGTH);
        String subject = fullPath.isEmpty() ? "request" : fullPath.substring(1);
        message = truncateText(subject + ": " + cause, MAX_MESSAGE_LENGTH)
                .replaceAll("[^ -~]", "?")
                .strip();
    }

    public static String describeValue(String value, String rule) {
        return "value=" + truncateText(value, MAX_VALUE_LENGTH) + " " + rule;
    }

    @Override
    public String getMessage() {
        return message;
    }

    private static String truncateText(String text, int maxLength) {
        return text.substring(0, Math.min(text.length(), maxLength));
    }
}
