package com.saltmarsh.protocol.ledger;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignCodec;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.wire.WireFormatException;
import java.time.Instant;

/**
 * The part of a campaign's version that its {@link Schedule} depends on. A change of any component restarts the schedule.
 *
 * @param dailyBudgetMicros {@link Long#MAX_VALUE} if there is none
 * @param endMillis {@link Long#MAX_VALUE} if there is no end time
 */
public record ScheduleTerms(
        boolean isEven,
        long dailyBudgetMicros,
        long budgetMicros,
        long maxPriceMicros,
        long startMillis,
        long endMillis,
        boolean isPaused) {
    static final ScheduleTerms UNPACED = new ScheduleTerms(false, Long.MAX_VALUE, 0, 0, 0, Long.MAX_VALUE, false);

    /** A campaign's terms and the name of its time zone. */
    record WithZone(ScheduleTerms terms, String zoneName) {
        static final WithZone DEFAULT = new WithZone(UNPACED, Pacing.DEFAULT.timeZone());
    }

    /** A shared list is no campaign, and an unreadable campaign does not bid, so both are unpaced. */
    static WithZone decodeTerms(CampaignDefinition definition, long budgetMicros) {
        try {
            return definition.isList()
                    ? WithZone.DEFAULT
                    : createTerms(CampaignCodec.decodeHead(definition.matchingBytes()), definition, budgetMicros);
        } catch (WireFormatException _) {
            return WithZone.DEFAULT;
        }
    }

    private static WithZone createTerms(Campaign campaign, CampaignDefinition definition, long budgetMicros) {
        Pacing pacing = campaign.pacing();
        Instant startTime = campaign.startTime();
        Instant endTime = campaign.endTime();
        // A restore merges single fields, which can leave an even campaign without a period.
        if (!pacing.hasDailyBudget() && (!pacing.isEven() || endTime == null)) {
            return new WithZone(UNPACED, pacing.timeZone());
        }
        var terms = new ScheduleTerms(
                pacing.isEven(),
                pacing.hasDailyBudget() ? pacing.dailyBudgetMicros() : Long.MAX_VALUE,
                budgetMicros,
                definition.maxPriceMicros(),
                startTime == null ? 0 : startTime.toEpochMilli(),
                endTime == null ? Long.MAX_VALUE : endTime.toEpochMilli(),
                definition.isPaused());
        return new WithZone(terms, pacing.timeZone());
    }

    boolean hasDailyBudget() {
        return dailyBudgetMicros != Long.MAX_VALUE;
    }

    boolean isPaced() {
        return isEven || hasDailyBudget();
    }
}
