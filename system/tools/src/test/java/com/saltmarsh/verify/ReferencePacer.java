package com.saltmarsh.verify;

import com.saltmarsh.campaign.Campaign;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/** Releases one campaign's budget as the manual describes, from one exact counter. */
final class ReferencePacer {
    private final Campaign campaign;
    private long periodEndMillis;
    private long periodMillis;
    private long updatedMillis;
    private long limitMicros;
    private double ceilingMicros;

    ReferencePacer(Campaign campaign) {
        this.campaign = campaign;
    }

    long computeCeilingMicros(long timeMillis, long spentMicros) {
        if (!campaign.pacing().isLimited()) {
            return campaign.budgetMicros();
        }
        while (timeMillis >= periodEndMillis && (periodEndMillis == 0 || campaign.endTime() == null)) {
            startPeriod(periodEndMillis == 0 ? campaign.startTime().toEpochMilli() : periodEndMillis, spentMicros);
        }
        double remainingMillis = periodEndMillis - 0.02 * periodMillis - updatedMillis;
        if (campaign.pacing().isEven() && timeMillis > updatedMillis) {
            double rate = (limitMicros - ceilingMicros) / Math.max(1, remainingMillis);
            double burstMicros =
                    Math.max((double) campaign.maxBidPriceMicros(), rate * Math.min(60_000, 0.02 * periodMillis));
            double releasedMicros =
                    Math.min(spentMicros + burstMicros, ceilingMicros + rate * (timeMillis - updatedMillis));
            ceilingMicros = Math.min((double) limitMicros, Math.max(ceilingMicros, releasedMicros));
            updatedMillis = timeMillis;
        }
        return (long) ceilingMicros;
    }

    private void startPeriod(long startMillis, long spentMicros) {
        ZoneId zone = ZoneId.of(campaign.pacing().timeZone());
        Instant midnight = LocalDate.ofInstant(Instant.ofEpochMilli(startMillis), zone)
                .plusDays(1)
                .atStartOfDay(zone)
                .toInstant();
        boolean isDay = campaign.pacing().hasDailyBudget();
        periodEndMillis = (isDay ? midnight : campaign.endTime()).toEpochMilli();
        periodMillis = periodEndMillis - startMillis;
        updatedMillis = startMillis;
        limitMicros = isDay ? spentMicros + campaign.pacing().dailyBudgetMicros() : campaign.budgetMicros();
        ceilingMicros = campaign.pacing().isEven()
                ? Math.min(limitMicros, spentMicros + campaign.maxBidPriceMicros())
                : limitMicros;
    }
}
