package com.saltmarsh.protocol.model;

import java.util.regex.Pattern;

/**
 * The pricer that a cluster's bids must use.
 *
 * @param name empty for the built-in prices
 * @param version the number of writes so far
 */
public record ClusterPricer(String name, long version) {
    public static final ClusterPricer NONE = new ClusterPricer("", 0);

    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,64}");

    public static String requireValidName(String name) {
        if (!NAME_PATTERN.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "the pricer's name=%.80s must be 1 to 64 letters, digits, dots, hyphens and underscores"
                            .formatted(name));
        }
        return name;
    }
}
