package com.saltmarsh.verify;

import com.saltmarsh.load.record.Exchange;
import com.saltmarsh.load.record.RequestOutcome;
import org.jspecify.annotations.Nullable;

/**
 * The assessment of one answer.
 *
 * @param error why the interface forbids the answer
 * @param refusedCampaign the campaign with more than one price left that should have won, and did not
 */
record CheckedAnswer(
        Exchange exchange,
        @Nullable String error,
        MissDetector.Entitlements entitlements,
        @Nullable CampaignHistory refusedCampaign) {

    boolean isMiss() {
        return entitlements.isMissed(MissDefinition.LINEARIZED);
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
