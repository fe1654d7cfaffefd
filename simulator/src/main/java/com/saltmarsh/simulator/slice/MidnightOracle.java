package com.saltmarsh.simulator.slice;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.model.Candidate;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Measures how soon the campaigns that spend a daily budget at once are eligible again after their midnight. */
final class MidnightOracle {
    /**
     * @param campaignCount the campaigns that had spent their daily budget before midnight
     * @param maxDelayMillis the latest time after its midnight at which one of them was skipped, and had not bid yet
     */
    record Resumption(int campaignCount, long maxDelayMillis) {}

    private final List<Campaign> campaigns;
    private final long[] midnightMillis;
    private final long[] firstDaySpentMicros;
    private final BitSet resumed = new BitSet();
    private long maxDelayMillis;

    MidnightOracle(List<Campaign> campaigns, Instant startTime) {
        this.campaigns = campaigns;
        firstDaySpentMicros = new long[campaigns.size()];
        midnightMillis = new long[campaigns.size()];
        Arrays.setAll(midnightMillis, index -> {
            ZoneId zone = ZoneId.of(campaigns.get(index).pacing().timeZone());
            return startTime
                    .atZone(zone)
                    .toLocalDate()
                    .plusDays(1)
                    .atStartOfDay(zone)
                    .toInstant()
                    .toEpochMilli();
        });
    }

    void recordBid(Candidate bid, long epochMillis) {
        if (epochMillis < midnightMillis[bid.campaignIndex()]) {
            firstDaySpentMicros[bid.campaignIndex()] += bid.priceMicros();
        } else {
            resumed.set(bid.campaignIndex());
        }
    }

    /** Counts an impression that {@code candidate} would have won with money. */
    void recordSkip(Candidate candidate, long epochMillis) {
        int index = candidate.campaignIndex();
        if (hasReachedLimit(index)
                && !resumed.get(index)
                && candidate.priceMicros() <= campaigns.get(index).pacing().dailyBudgetMicros()) {
            maxDelayMillis = Math.max(maxDelayMillis, epochMillis - midnightMillis[index]);
        }
    }

    private boolean hasReachedLimit(int index) {
        Campaign campaign = campaigns.get(index);
        return !campaign.pacing().isEven()
                && firstDaySpentMicros[index] > 0
                && campaign.pacing().dailyBudgetMicros() - firstDaySpentMicros[index] < campaign.maxBidPriceMicros();
    }

    Resumption summarizeResumption() {
        int count = 0;
        for (int index = 0; index < campaigns.size(); index++) {
            count += hasReachedLimit(index) ? 1 : 0;
        }
        return new Resumption(count, maxDelayMillis);
    }
}
