package com.saltmarsh.openrtb;

import java.util.List;

/**
 * The fields of an OpenRTB request that decide an auction. An absent number is 0, and an absent string is empty.
 *
 * @param tmaxMillis the caller's timeout, or 0 for none
 * @param allowsUsd false when {@code cur} lists currencies and USD is not one of them
 * @param domains {@code site.domain} and {@code app.bundle}, where present
 */
public record BidRequest(
        String id,
        int tmaxMillis,
        boolean test,
        boolean allowsUsd,
        List<Impression> impressions,
        List<String> domains,
        String country,
        int deviceType,
        List<String> segments,
        List<String> blockedCategories,
        List<String> blockedAdvertisers) {}
