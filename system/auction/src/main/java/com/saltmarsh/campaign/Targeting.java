package com.saltmarsh.campaign;

import java.util.List;

/** The requests that a campaign bids on. An empty list matches every request. */
public record Targeting(
        List<String> dealIds,
        List<String> countries,
        List<String> domains,
        List<Integer> deviceTypes,
        List<String> segments,
        Exclusions exclusions) {

    public static final Targeting ANY = new Targeting(List.of(), List.of(), List.of(), List.of(), List.of());

    /** Creates a targeting without exclusions. */
    public Targeting(
            List<String> dealIds,
            List<String> countries,
            List<String> domains,
            List<Integer> deviceTypes,
            List<String> segments) {
        this(dealIds, countries, domains, deviceTypes, segments, Exclusions.NONE);
    }

    public Targeting withExclusions(Exclusions newExclusions) {
        return new Targeting(dealIds, countries, domains, deviceTypes, segments, newExclusions);
    }
}
