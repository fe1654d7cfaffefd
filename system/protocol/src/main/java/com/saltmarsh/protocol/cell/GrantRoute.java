package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAssignment;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedBatch;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedReply;
import com.saltmarsh.protocol.message.DelegateMessage.GrantSettlement;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.OfferId;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends a lease's grant requests to the leader, or to the follower that the leader has assigned. The ledger learns of a
 * follower's grants only from the cell's reports, so the cell changes followers only with a report.
 */
public final class GrantRoute {
    private final WalletLink link;
    private final Map<Connection, Long> delegationIds;
    private final IntToLongFunction revisionFunction;
    /** The accepted grants that no committed report has settled, by campaign. */
    private final Int2IntOpenHashMap unsettledCounts = new Int2IntOpenHashMap();

    private Int2IntOpenHashMap reportedCounts = new Int2IntOpenHashMap();
    private DelegateAssignment assignment = new DelegateAssignment(0, 0, 0);
    private long assignmentTerm;
    /** The wallet's catalog version at the latest reply that found the lease open. */
    private long renewedCatalogVersion;

    private DelegateAssignment adopted = assignment;
    private Amounts received = new Amounts();
    private @Nullable GrantSettlement settlement;

    GrantRoute(WalletLink link, Map<Connection, Long> delegationIds, Catalog catalog) {
        this(
                link,
                delegationIds,
                campaignIndex -> catalog.getEntry(campaignIndex).revision());
    }

    /** {@code delegationIds} has the latest announcement of each connected follower, and {@code revisionFunction} each campaign's revision. */
    public GrantRoute(WalletLink link, Map<Connection, Long> delegationIds, IntToLongFunction revisionFunction) {
        this.link = link;
        this.delegationIds = delegationIds;
        this.revisionFunction = revisionFunction;
    }

    public void onAssignment(DelegateAssignment newAssignment) {
        assignment = newAssignment;
        assignmentTerm = link.getTerm();
    }

    private long getAssignedId() {
        return assignmentTerm == link.getTerm() ? assignment.delegationId() : 0;
    }

    /** Returns whether the leader waits for the next report. */
    boolean isReportDue() {
        return !received.isEmpty() || !adopted.equals(assignment) || adopted.delegationId() != getAssignedId();
    }

    public void sendBatch(GrantBatch batch) {
        long id = adopted.delegationId();
        if (id != 0 && id == getAssignedId() && isWithinLimit(batch)) {
            for (Map.Entry<Connection, Long> follower : delegationIds.entrySet()) {
                if (follower.getValue() == id) {
                    follower.getKey().send(new DelegatedBatch(id, batch));
                    return;
                }
            }
        }
        link.send(batch);
    }

    private boolean isWithinLimit(GrantBatch batch) {
        for (GrantRequest request : batch.requests()) {
            if (!request.prices().isEmpty()
                    && countAcceptableGrants(request.prices().getCampaignIndex(0))
                            < batch.requests().size()) {
                return false;
            }
        }
        return true;
    }

    /**
     * The holdback counts grants at the peak price of the moment of the fence or the election. A revision that is newer than
     * the last renewal can follow that moment, and have a higher price.
     */
    private int countAcceptableGrants(int campaignIndex) {
        return revisionFunction.applyAsLong(campaignIndex) > renewedCatalogVersion
                ? 0
                : CellLease.MAX_DELEGATED_GRANT_COUNT - unsettledCounts.get(campaignIndex);
    }

    /** Returns the reply with a refusal in place of each grant that a recovery could not charge. */
    public GrantReply acceptReply(DelegatedReply delegated) {
        boolean isAdopted = delegated.delegationId() == adopted.delegationId();
        List<Grant> grants = new ArrayList<>();
        List<OfferId> refusals = new ArrayList<>(delegated.reply().refusals());
        for (Grant grant : delegated.reply().grants()) {
            if (isAdopted) {
                received.add(grant.campaignIndex(), grant.priceMicros());
            }
            // The holdback of a later leader covers the limit only once, so its replies must not renew that limit.
            if (isAdopted
                    && assignmentTerm == link.getTerm()
                    && adopted.equals(assignment)
                    && countAcceptableGrants(grant.campaignIndex()) > 0) {
                unsettledCounts.addTo(grant.campaignIndex(), 1);
                grants.add(grant);
            } else {
                refusals.add(grant.getOfferId());
            }
        }
        return new GrantReply(delegated.reply().leaseId(), grants, refusals);
    }

    /** Adopts the latest assignment, and returns whether the new report must list the grants of its unreported offers. */
    public boolean startReport(long reportSequence) {
        boolean hasGrants = !received.isEmpty();
        if (assignmentTerm != link.getTerm()) {
            assignment = new DelegateAssignment(0, 0, 0);
        }
        settlement = isReportDue()
                ? new GrantSettlement(
                        reportSequence, adopted.delegationId(), received, assignmentTerm, assignment.number())
                : null;
        adopted = assignment;
        if (hasGrants) {
            reportedCounts = unsettledCounts.clone();
        }
        received = settlement == null ? received : new Amounts();
        return hasGrants;
    }

    /** Precedes each send of a report. */
    public void sendSettlement() {
        if (settlement != null) {
            link.send(settlement);
        }
    }

    /** Follows the reply to a report, if the lease is still open. */
    public void onReportCommitted(long catalogVersion) {
        renewedCatalogVersion = catalogVersion;
        if (!reportedCounts.isEmpty()) {
            reportedCounts.forEach((campaignIndex, count) -> unsettledCounts.addTo(campaignIndex, -count));
            unsettledCounts.values().removeIf((int count) -> count == 0);
            reportedCounts.clear();
        }
    }
}
