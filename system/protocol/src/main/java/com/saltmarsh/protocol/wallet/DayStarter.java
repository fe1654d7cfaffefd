package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.ZoneDay;
import java.util.ArrayList;
import java.util.List;

/** Starts each zone's next day, as soon as no cell can date a new receipt before it. */
final class DayStarter {
    private final Ledger ledger;
    private final CommandPipeline pipeline;
    private final Calendar calendar;
    private final long leaseTtlMillis;
    private boolean isUncommitted;

    DayStarter(Ledger ledger, CommandPipeline pipeline, Calendar calendar, Timeouts timeouts) {
        leaseTtlMillis = timeouts.leaseTtl().toMillis();
        this.ledger = ledger;
        this.pipeline = pipeline;
        this.calendar = calendar;
    }

    void startDueDays() {
        List<ZoneDay> zoneDays =
                ledger.getCampaigns().getAccounts().getSchedules().getZoneDays();
        if (isUncommitted || zoneDays.isEmpty()) {
            return;
        }
        long timeMillis = ledger.getMinNewReceiptMillis();
        List<ZoneDay> days = new ArrayList<>();
        for (ZoneDay previous : zoneDays) {
            if (timeMillis > 0 && timeMillis >= previous.endMillis()) {
                days.add(findNextDay(previous, timeMillis));
            }
        }
        if (!days.isEmpty()) {
            isUncommitted = true;
            pipeline.appendCommand(new LeaderCommand.StartDays(days, leaseTtlMillis), _ -> isUncommitted = false);
        }
    }

    /**
     * A leader with another zone database can have ended {@code previous} within one of this calendar's days. If less than half
     * of that day is left, the rest gets no daily budget of its own.
     */
    private ZoneDay findNextDay(ZoneDay previous, long timeMillis) {
        Calendar.Day day = calendar.findDay(previous.zoneName(), timeMillis);
        long startMillis = Math.max(day.startMillis(), previous.endMillis());
        long endMillis = day.endMillis() - startMillis < startMillis - day.startMillis()
                ? calendar.findDay(previous.zoneName(), day.endMillis()).endMillis()
                : day.endMillis();
        return new ZoneDay(previous.zoneName(), startMillis, endMillis, 0);
    }
}
