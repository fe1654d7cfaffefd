package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand.RecordGrants;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.OfferId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Funds single offers from the wallet, and answers either after the commit or from the leader's memory. */
final class OnDemandGranter {
    /** While commits lag by more than this and the deadline, grants are dropped to keep the log free for reports. */
    static final long MAX_COMMIT_LAG_NANOS = 100_000_000;

    private final CampaignTable campaigns;
    private final LeaseTable leases;
    private final CommandPipeline pipeline;
    private final Allocator allocator;
    private final BudgetReviewer reviewer;

    OnDemandGranter(Ledger ledger, CommandPipeline pipeline, Allocator allocator, BudgetReviewer reviewer) {
        this.campaigns = ledger.getCampaigns();
        this.leases = ledger.getLeaseTable();
        this.pipeline = pipeline;
        this.allocator = allocator;
        this.reviewer = reviewer;
    }

    void onGrantBatch(CellSession session, CellLease lease, GrantBatch batch) {
        session.hasRequestedGrants = true;
        boolean switched = lease.getGrantTerm() == pipeline.getTerm();
        long maxLagNanos = Math.max(MAX_COMMIT_LAG_NANOS, batch.timeoutNanos());
        if (pipeline.getCommitLagNanos() > (switched ? maxLagNanos : Math.min(maxLagNanos, 2 * batch.timeoutNanos()))) {
            return;
        }
        List<Grant> answered = new ArrayList<>();
        List<Grant> unanswered = new ArrayList<>();
        List<OfferId> refusals = new ArrayList<>();
        for (GrantRequest request : batch.requests()) {
            Grant grant = isUnreported(request, lease) ? reserveGrant(request) : null;
            if (grant == null) {
                refusals.add(new OfferId(request.streamId(), request.sequence()));
            } else if (switched && tryUseAllowance(session, grant)) {
                answered.add(grant);
            } else {
                unanswered.add(grant);
            }
        }
        appendGrants(new RecordGrants(batch.leaseId(), answered, true), _ -> releaseAllowance(session, answered));
        appendGrants(
                new RecordGrants(batch.leaseId(), unanswered, false),
                result -> sendCommittedGrants(session, unanswered, result));
        limitDeferral(session, answered);
        // The cell must know of an exhaustion before it dispatches a refused request again.
        session.sendBudgetNotice();
        if (!answered.isEmpty() || !refusals.isEmpty()) {
            session.send(new GrantReply(batch.leaseId(), answered, refusals));
        }
    }

    /** A bidder's request can arrive after the report of its offer. */
    private boolean isUnreported(GrantRequest request, CellLease lease) {
        LedgerStream stream = leases.findOpenStream(request.streamId());
        return stream != null
                && stream.getLease().getId() == lease.getId()
                && request.sequence() >= stream.getReportedSequence();
    }

    private boolean tryUseAllowance(CellSession session, Grant grant) {
        long totalMicros = session.uncommittedGrants.get(grant.campaignIndex()) + grant.priceMicros();
        if (totalMicros > allocator.allowances.getLimitMicros(grant.campaignIndex())) {
            return false;
        }
        session.uncommittedGrants.put(grant.campaignIndex(), totalMicros);
        return true;
    }

    /** Keeps most of each allowance for the grants that are requested during a commit. */
    private void limitDeferral(CellSession session, List<Grant> answered) {
        int deferredCount = pipeline.countDeferredGrants(session.leaseId);
        for (Grant grant : answered) {
            if (deferredCount > allocator.allowances.getLimitMicros(grant.campaignIndex()) / grant.priceMicros() / 4) {
                pipeline.appendDeferredCommands(/* isUrgent= */ true);
                return;
            }
        }
    }

    private static void releaseAllowance(CellSession session, List<Grant> grants) {
        for (Grant grant : grants) {
            if (session.uncommittedGrants.addTo(grant.campaignIndex(), -grant.priceMicros()) == grant.priceMicros()) {
                session.uncommittedGrants.remove(grant.campaignIndex());
            }
        }
    }

    private void appendGrants(RecordGrants command, Consumer<CommandResult> continuation) {
        if (command.grants().isEmpty()) {
            return;
        }
        var reserved = new Amounts();
        command.grants().forEach(grant -> reserved.addMerged(grant.campaignIndex(), grant.priceMicros()));
        allocator.appendReserved(command, reserved, result -> {
            reserved.forEach((campaignIndex, _) -> reviewer.scheduleReview(campaignIndex));
            continuation.accept(result);
        });
    }

    private static void sendCommittedGrants(CellSession session, List<Grant> grants, CommandResult result) {
        List<Grant> accepted = result instanceof CommandResult.Granted granted ? granted.grants() : List.of();
        Set<Grant> acceptedSet = new HashSet<>(accepted);
        List<OfferId> refusals = grants.stream()
                .filter(grant -> !acceptedSet.contains(grant))
                .map(Grant::getOfferId)
                .toList();
        session.send(new GrantReply(session.leaseId, accepted, refusals));
    }

    private @Nullable Grant reserveGrant(GrantRequest request) {
        Amounts prices = request.prices();
        for (int index = 0; index < prices.size(); index++) {
            int campaignIndex = prices.getCampaignIndex(index);
            long priceMicros = prices.getMicros(index);
            if (!allocator.isActive(campaignIndex)) {
                continue;
            }
            reviewer.recordGrantDemand(campaignIndex, priceMicros);
            long remainingMicros = allocator.getGrantableMicros(campaignIndex) - priceMicros;
            if (remainingMicros >= 0) {
                allocator.reserveMoney(campaignIndex, priceMicros);
            }
            if (remainingMicros < campaigns.getDefinition(campaignIndex).maxPriceMicros()) {
                reviewer.updateExhaustion(campaignIndex);
            }
            if (remainingMicros >= 0) {
                return new Grant(request.streamId(), request.sequence(), campaignIndex, priceMicros);
            }
            reviewer.scheduleReview(campaignIndex); // Slices that are too small for a floor may need a recall.
        }
        return null;
    }
}
