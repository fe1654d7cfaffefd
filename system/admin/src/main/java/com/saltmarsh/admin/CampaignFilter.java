package com.saltmarsh.admin;

import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The query parameters that select campaigns for the list and the export.
 *
 * @param status empty for any
 * @param searchTerms in lower case
 */
record CampaignFilter(
        @Nullable String advertiserId,
        @Nullable String excludedListId,
        String status,
        List<String> searchTerms,
        DeliveryView.@Nullable State state) {
    private static final int MAX_SEARCH_TERM_COUNT = 16;

    static CampaignFilter parse(HttpExchange exchange) {
        String search = Objects.requireNonNullElse(exchange.getQueryParameter("search"), "")
                .strip();
        List<String> terms = search.isEmpty()
                ? List.of()
                : List.of(search.toLowerCase(Locale.ROOT).split("\\s+"));
        if (terms.size() > MAX_SEARCH_TERM_COUNT) {
            throw new HttpProblem(
                    400,
                    "search has %d words, and must have at most %d".formatted(terms.size(), MAX_SEARCH_TERM_COUNT));
        }
        String state = Exchanges.getChoice(
                exchange,
                "state",
                "",
                Arrays.stream(DeliveryView.State.values())
                        .map(DeliveryView.State::getLabel)
                        .toArray(String[]::new));
        return new CampaignFilter(
                exchange.getQueryParameter("advertiser_id"),
                exchange.getQueryParameter("excluded_list_id"),
                Exchanges.getChoice(exchange, "status", "", "active", "paused"),
                terms,
                state.isEmpty() ? null : DeliveryView.State.valueOf(state.toUpperCase(Locale.ROOT)));
    }

    /** Applies every parameter except {@code state}. */
    boolean matchesDefinition(CampaignSummary campaign) {
        for (int index = 0; index < searchTerms.size(); index++) {
            if (!campaign.searchText().contains(searchTerms.get(index))) {
                return false;
            }
        }
        return !campaign.isList()
                && (excludedListId == null || campaign.excludedListIds().contains(excludedListId))
                && (advertiserId == null || advertiserId.equals(campaign.advertiserId()))
                && (status.isEmpty() || status.equals("paused") == campaign.isPaused());
    }

    boolean matchesState(DeliveryView.State actualState) {
        return state == null || state == actualState;
    }
}
