package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import java.time.Duration;
import java.util.Collection;

/** Detects that no cell can bid. A cluster without campaigns has no bids to lose, so its first start is not an outage. */
public final class OutageDetector {
    /** Gives the cells time to report to a new leader. */
    private static final Duration DETECTION_DELAY = Duration.ofMillis(250);

    private final Ledger ledger;
    private final CellSessions sessions;
    private final Ticker ticker;
    private long lastServiceNanos;
    private boolean hasOutage;

    OutageDetector(Ledger ledger, CellSessions sessions, Ticker ticker) {
        this.ledger = ledger;
        this.sessions = sessions;
        this.ticker = ticker;
    }

    /** Returns whether cells hold leases, and none with a bidder has a current report. A follower can evaluate this too. */
    public static boolean areCellsRecovering(LedgerView ledger, long nowMillis) {
        Collection<CellLease> leases = ledger.getLeaseTable().getLeases();
        return ledger.getCampaigns().size() > 0
                && !leases.isEmpty()
                && leases.stream()
                        .noneMatch(lease -> lease.isOpen()
                                && !lease.listStandaloneStreams().isEmpty()
                                && nowMillis - lease.getProgress().asOfMillis() <= SpendReport.MAX_AGE_MILLIS);
    }

    /** Called in each tick. Returns whether an outage began in this one. */
    boolean detectOutageStart() {
        if (ledger.getCampaigns().size() == 0 || sessions.getAll().stream().anyMatch(this::canBid)) {
            lastServiceNanos = ticker.getRunningNanos();
        }
        boolean hadOutage = hasOutage;
        hasOutage = ticker.hasElapsed(lastServiceNanos, DETECTION_DELAY);
        return hasOutage && !hadOutage;
    }

    boolean hasOutage() {
        return hasOutage;
    }

    private boolean canBid(CellSession session) {
        CellLease lease = sessions.findGrantableLease(session);
        return session.phase == CellPhase.SERVING
                && session.connection != null
                && lease != null
                && !lease.listStandaloneStreams().isEmpty();
    }
}
