package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.ledger.PacingStatus;
import java.util.Locale;

/**
 * The state and the spend rate of every campaign at one moment.
 *
 * @param earlierSpentMicros the spend of the campaigns that existed {@code intervalNanos} ago
 * @param intervalNanos 0 if there is no earlier sample
 */
record DeliveryView(Accounts accounts, long[] earlierSpentMicros, long intervalNanos, long nowMillis) {
    /** Whether a campaign can bid, or the first reason why it cannot. */
    enum State {
        ENDED,
        PAUSED,
        EXHAUSTED,
        NOT_STARTED,
        DAILY_BUDGET_REACHED,
        ACTIVE;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    long getSpentMicros(int index) {
        return accounts.get(index, Field.SPENT);
    }

    private long getEarlierSpentMicros(int index) {
        if (intervalNanos == 0) {
            return getSpentMicros(index);
        }
        return index < earlierSpentMicros.length ? earlierSpentMicros[index] : 0;
    }

    long getBudgetMicros(int index) {
        return accounts.get(index, Field.REQUESTED_BUDGET);
    }

    long getMicrosPerSecond(int index) {
        long recentMicros = getSpentMicros(index) - getEarlierSpentMicros(index);
        return recentMicros <= 0 ? 0 : Math.round(recentMicros * 1e9 / intervalNanos);
    }

    State getState(int index, CampaignSummary campaign) {
        if (nowMillis >= campaign.endMillis()) {
            return State.ENDED;
        }
        if (campaign.isPaused()) {
            return State.PAUSED;
        }
        if (isExhausted(index, campaign)) {
            return State.EXHAUSTED;
        }
        if (nowMillis < campaign.startMillis()) {
            return State.NOT_STARTED;
        }
        // An even campaign with demand waits for its next release most of the time, so that is no state.
        return campaign.hasDailyBudget()
                        && accounts.getPacingStatus(index, campaign.bidPriceMicros())
                                        .limit()
                                == PacingStatus.Limit.DAILY_BUDGET_REACHED
                ? State.DAILY_BUDGET_REACHED
                : State.ACTIVE;
    }

    /** Returns the spend as a share of the schedule's, or 1 while no spend is expected. */
    double computePace(int index) {
        long expectedMicros = accounts.isEven(index)
                ? accounts.getPacingStatus(index, 0).expectedSpentMicros().orElse(0)
                : 0;
        return expectedMicros == 0 ? 1 : (double) getSpentMicros(index) / expectedMicros;
    }

    ObjectNode describeDelivery(int index, CampaignSummary campaign, boolean isStale) {
        ObjectNode description = JsonNodeFactory.instance
                .objectNode()
                .put("state", getState(index, campaign).getLabel())
                .put("spent_micros", getSpentMicros(index));
        PacingStatus pacing = accounts.getPacingStatus(index, 0);
        description.put("today_spent_micros", pacing.todaySpentMicros());
        pacing.expectedSpentMicros().ifPresent(micros -> description.put("expected_spent_micros", micros));
        if (isStale) {
            description.put("stale", true);
        } else if (intervalNanos > 0) {
            description.put("spend_micros_per_second", getMicrosPerSecond(index));
        }
        return description;
    }

    private boolean isExhausted(int index, CampaignSummary campaign) {
        long unspentMicros = getBudgetMicros(index) - getSpentMicros(index);
        if (unspentMicros >= campaign.bidPriceMicros()) {
            return false;
        }
        // A fixed-price deal can cost less than the bid price.
        long earlierUnspentMicros = getBudgetMicros(index) - getEarlierSpentMicros(index);
        boolean spendsRemainder = campaign.hasDeals()
                && unspentMicros > 0
                && unspentMicros < earlierUnspentMicros
                && earlierUnspentMicros < campaign.bidPriceMicros();
        return !spendsRemainder;
    }
}
