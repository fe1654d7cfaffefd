package com.saltmarsh.pricing;

import java.util.List;

/**
 * One {@code imp} of a request.
 *
 * @param width {@code banner.w}, or 0
 * @param height {@code banner.h}, or 0
 * @param hasVideo whether the impression has a {@code video} object
 * @param candidates the up to 16 eligible campaigns with the highest built-in prices, in descending order
 */
public record Impression(String id, int width, int height, boolean hasVideo, List<Candidate> candidates) {}
