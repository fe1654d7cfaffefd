package com.saltmarsh.verify;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.RequestOutcome;
import org.jspecify.annotations.Nullable;

/**
 * The assessment of one answer.
 *
 * @param error why the interface forbids the answer
 * @param atFivePercent the campaign with at least 5% of its budget left that should have won, net of bids in flight
 * @param strictAtFivePercent the same, net of received bids only
 * @param atOnePercent as {@code atFivePercent}, at 1%
 * @param refusedCampaign the campaign with more than one price left that should have won, and did not
 */
record Judgement(
        Exchange exchange,
        @Nullable String error,
        @Nullable Entitlement atFivePercent,
        @Nullable Entitlement strictAtFivePercent,
        @Nullable Entitlement atOnePercent,
        @Nullable CampaignHistory refusedCampaign) {

    /** An impression that a campaign should have won. */
    record Entitlement(int campaignIndex, boolean isMissed) {}

    boolean isMiss() {
        return atFivePercent != null && atFivePercent.isMissed();
    }

    boolean isCorrect() {
        RequestOutcome outcome = exchange.answer().outcome();
        return error == null
                && !isMiss()
                && (outcome == RequestOutcome.BID
                        || outcome == RequestOutcome.NO_MATCH
                        || outcome == RequestOutcome.BUDGET);
    }
}
