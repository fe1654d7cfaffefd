package com.saltmarsh.protocol.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of parsing and matching one request, before any money is debited.
 *
 * @param impressions only those that have a candidate
 * @param noBidReason the answer if {@code impressions} is empty and {@code error} is null
 * @param error why the request is refused as malformed; null if it is not
 */
public record Ranking(
        String requestId,
        int tmaxMillis,
        List<Impression> impressions,
        NoBidReason noBidReason,
        @Nullable String error) {
    /**
     * The best campaigns for one impression.
     *
     * @param candidates in descending price; never empty
     * @param listsRunnersUp false if the winner was expected to be funded, so that the match stopped there
     */
    public record Impression(String id, List<Candidate> candidates, boolean listsRunnersUp) {}

    public static Ranking createNoBid(NoBidReason reason) {
        return new Ranking("", 0, List.of(), reason, null);
    }

    public static Ranking createRejection(String error) {
        return new Ranking("", 0, List.of(), NoBidReason.NO_MATCH, error);
    }
}
