package com.saltmarsh.campaign;

import java.util.List;

/**
 * The requests that a campaign must not bid on, whatever its targeting matches.
 *
 * @param listIds the ids of {@link ExclusionList}s
 */
public record Exclusions(List<String> domains, List<String> countries, List<String> segments, List<String> listIds) {
    public static final Exclusions NONE = new Exclusions(List.of(), List.of(), List.of(), List.of());

    public boolean isEmpty() {
        return domains.isEmpty() && countries.isEmpty() && segments.isEmpty() && listIds.isEmpty();
    }
}
