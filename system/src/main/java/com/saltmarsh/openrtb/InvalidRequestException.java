package com.saltmarsh.openrtb;

/** A refused bid request. The message is short printable ASCII, so it is safe as an HTTP header value. */
public final class InvalidRequestException extends Exception {
    public static final int MAX_MESSAGE_LENGTH = 200;

    private final String message;

    InvalidRequestException(String message) {
        super(null, null, false, false);
        this.message = message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH))
                .replaceAll("[^ -~]", "?")
                .strip();
    }

    @Override
    public String getMessage() {
        return message;
    }
}
