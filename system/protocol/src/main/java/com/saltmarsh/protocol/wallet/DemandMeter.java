package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.DemandShare;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;

/** Tells each cell its share of the recently reported offers. */
final class DemandMeter {
    /** The counts cover about 0.3 s. */
    private static final double DECAY_PER_TICK = 31.0 / 32;

    private static final int MIN_CHANGE_PERCENT = 10;

    private final CellSessions sessions;
    private double meanOfferCount;

    DemandMeter(CellSessions sessions) {
        this.sessions = sessions;
    }

    /** Call on every tick. */
    void decayCounts() {
        double totalCount = 0;
        for (CellSession session : sessions.getAll()) {
            session.recentOfferCount *= DECAY_PER_TICK;
            totalCount += session.recentOfferCount;
        }
        meanOfferCount = totalCount / Math.max(1, sessions.getAll().size());
    }

    /** Follows the commit of {@code report}, so that a change shares the packet of its reply. */
    void recordReport(CellSession session, CellReport report) {
        for (StreamRange range : report.ranges()) {
            session.recentOfferCount += range.toSequence() - range.fromSequence();
        }
        int percent = meanOfferCount < 1 ? 100 : (int) (100 * session.recentOfferCount / meanOfferCount);
        if (Math.abs(percent - session.statedDemandPercent) >= MIN_CHANGE_PERCENT) {
            session.statedDemandPercent = percent;
            session.send(new DemandShare(percent));
        }
    }
}
