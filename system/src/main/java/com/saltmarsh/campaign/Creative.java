package com.saltmarsh.campaign;

import java.util.List;

/**
 * One ad of a campaign. A banner has {@code width} and {@code height}; a video has {@code durationSeconds} and
 * {@code mimeType}. An absent number is 0, and an absent string is empty.
 */
public record Creative(
        String id,
        Format format,
        int width,
        int height,
        int durationSeconds,
        String mimeType,
        String markup,
        String advertiserDomain,
        List<String> categories) {

    /** The kind of impression that a creative fits. */
    public enum Format {
        BANNER,
        VIDEO
    }
}
