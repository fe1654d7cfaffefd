package com.saltmarsh.pricing;

import java.util.List;

/**
 * A bid request with its candidates. An absent string is empty, and an absent number is 0.
 *
 * @param siteDomain {@code site.domain}, as the caller sent it
 * @param appBundle {@code app.bundle}
 * @param country {@code device.geo.country}, as the caller sent it
 * @param deviceType {@code device.devicetype}
 * @param segments the ids in {@code user.data[].segment[]}; empty if a privacy signal forbids their use
 * @param json the whole request in UTF-8, for every other field. Privacy signals have not been applied to it
 * @param impressions those that have a candidate, in the request's order
 */
public record Auction(
        String requestId,
        String siteDomain,
        String appBundle,
        String country,
        int deviceType,
        List<String> segments,
        byte[] json,
        List<Impression> impressions) {}
