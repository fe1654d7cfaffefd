package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAssignment;
import com.saltmarsh.protocol.message.DelegateMessage.GrantSettlement;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one cell lease beyond the ledger. Times are the leader's running time. */
final class CellSession {
    final long leaseId;
    final LeaseTerms terms;
    /** Grants that are answered and not yet committed, by campaign. */
    final Int2LongOpenHashMap uncommittedGrants = new Int2LongOpenHashMap();

    @Nullable
    Connection connection;
    /** When the leader last received or answered a report. */
    long lastContactNanos;
    /** While a report waits for its commit, the cell's silence is the wallet's fault. */
    int uncommittedReportCount;

    /** The latest report whose refills were sized. */
    long sizedReportSequence;

    /** The phase of the latest report. */
    @Nullable
    CellPhase phase;

    /** The share of late on-demand grants that the cell last stated. */
    int lateGrantPercent;
    /** The cell's index in descending order of {@link #lateGrantPercent}. */
    int rank;

    /** See {@link DemandMeter}. */
    double recentOfferCount;

    int statedDemandPercent = 100;

    /** When the gateway last stated that it misses its deadlines. */
    @Nullable
    Long withdrawalRequestNanos;

    /** See {@link Delegations}. */
    DelegateAssignment assignment;

    long adoptedAssignmentNumber;
    long settledReportSequence;
    boolean isDelegationAppended;

    @Nullable
    GrantSettlement settlement;

    boolean canAwaitRecall;
    boolean fenceAppended;
    boolean inDoubtAppended;
    boolean expiryAppended;
    boolean isCorrectionUncommitted;
    /** An invalid report, which is answered only once the lease is closed: a reply lets bidders drop their offers. */
    @Nullable
    CellReport refusedReport;
    /** The log reports in progress on the present connection. */
    PartSequencer logParts = new PartSequencer();

    /** When the lease was last seen open. */
    long lastOpenNanos;

    long nextLogRequestNanos;
    List<NodeInfo> backupStores = List.of();
    /** Changes that are not sent yet. */
    BudgetNotice notice = createNotice(false);
    /** The latest limit of each campaign whose recall is not sent yet. */
    final Int2LongOpenHashMap recalls = new Int2LongOpenHashMap();

    /** When the cell last requested grants, on the leader's clock. */
    @Nullable
    Long grantRequestNanos;

    CellSession(long leaseId, LeaseTerms terms) {
        this.leaseId = leaseId;
        this.terms = terms;
        this.assignment = new DelegateAssignment(leaseId, 0, 0);
    }

    static BudgetNotice createNotice(boolean complete) {
        return new BudgetNotice(new Amounts(), new Amounts(), complete);
    }

    void send(Message message) {
        if (connection != null) {
            connection.send(message);
        }
    }

    /**
     * A cell that requests grants within a short deadline gets its recalls with the replies, because more packets would delay
     * the grants of a burst.
     */
    boolean trySendUrgentRecalls(long nowNanos) {
        if (recalls.isEmpty()
                || (!canAwaitRecall
                        && grantRequestNanos != null
                        && nowNanos - grantRequestNanos < Timeouts.TICK_NANOS)) {
            return false;
        }
        notice = notice.asUrgent();
        sendBudgetNotice();
        return true;
    }

    void sendBudgetNotice() {
        if (!recalls.isEmpty()) {
            recalls.forEach(notice.recalls()::add);
            recalls.clear();
            recalls.trim();
        }
        if (notice.complete()
                || !notice.recalls().isEmpty()
                || !notice.exhaustionChanges().isEmpty()) {
            send(notice);
            notice = createNotice(false);
        }
    }
}
