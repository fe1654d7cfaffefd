package com.saltmarsh.campaign;

import java.util.List;

/** The requests that a campaign bids on. An empty list matches every request. */
public record Targeting(
        List<String> dealIds,
        List<String> countries,
        List<String> domains,
        List<Integer> deviceTypes,
        List<String> segments) {

    public static final Targeting ANY = new Targeting(List.of(), List.of(), List.of(), List.of(), List.of());
}
