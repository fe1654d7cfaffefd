package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ledger.CampaignTable;
import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import java.util.ArrayList;
import java.util.List;

/** Funds single offers from the wallet, and answers either after the commit or from the leader's memory. */
final class OnDemandGranter {
    /** While commits lag by more than this and the deadline, grants are dropped to keep the log free for reports. */
    static final long MAX_COMMIT_LAG_NANOS = 100_000_000;

    private final CampaignTable campaigns;
    private final CommandPipeline pipeline;
    private final Allocator allocator;
    private final BudgetReviewer reviewer;

    OnDemandGranter(CampaignTable campaigns, CommandPipeline pipeline, Allocator allocator, BudgetReviewer reviewer) {
        this.campaigns = campaigns;
        this.pipeline = pipeline;
        this.allocator = allocator;
        this.reviewer = reviewer;
    }

    void onGrantBatch(CellSession session, CellLease lease, Connection connection, GrantBatch batch) {
        boolean switched = lease.getGrantTerm() == pipeline.getTerm();
        long maxLagNanos = Math.max(MAX_COMMIT_LAG_NANOS, batch.timeoutNanos());
        if (pipeline.getCommitLagNanos() > (switched ? maxLagNanos : Math.min(maxLagNanos, 2 * batch.timeoutNanos()))) {
            return;
        }
        var reserved = new Amounts();
        List<Grant> grants = new ArrayList<>();
        batch.requests().forEach(request -> reserveGrant(request, reserved, grants));
        // The cell must know of an exhaustion before it dispatches a refused request again.
        session.sendBudgetNotice();
        if (grants.isEmpty()) {
            connection.send(new GrantReply(batch.leaseId(), batch.batchId(), grants));
            return;
        }
        reserved.forEach(session.uncommittedGrants::addTo);
        boolean answered = switched
                && grants.stream()
                        .allMatch(grant -> session.uncommittedGrants.get(grant.campaignIndex())
                                <= allocator.allowances.getLimitMicros(grant.campaignIndex()));
        allocator.appendReserved(
                new LeaderCommand.RecordGrants(batch.leaseId(), grants, answered), reserved, result -> {
                    reserved.forEach((campaignIndex, micros) -> {
                        if (session.uncommittedGrants.addTo(campaignIndex, -micros) == micros) {
                            session.uncommittedGrants.remove(campaignIndex);
                        }
                        reviewer.scheduleReview(campaignIndex);
                    });
                    if (!answered) {
                        connection.send(new GrantReply(
                                batch.leaseId(),
                                batch.batchId(),
                                result instanceof CommandResult.Granted(var accepted) ? accepted : List.of()));
                    }
                });
        if (answered) {
            connection.send(new GrantReply(batch.leaseId(), batch.batchId(), grants));
        }
    }

    private void reserveGrant(GrantRequest request, Amounts reserved, List<Grant> grants) {
        Amounts prices = request.prices();
        for (int index = 0; index < prices.size(); index++) {
            int campaignIndex = prices.getCampaignIndex(index);
            long priceMicros = prices.getMicros(index);
            if (!allocator.isActive(campaignIndex)
                    || priceMicros > campaigns.getDefinition(campaignIndex).maxPriceMicros()) {
                continue;
            }
            long remainingMicros = allocator.getGrantableMicros(campaignIndex) - priceMicros;
            if (remainingMicros >= 0) {
                allocator.reserveMoney(reserved, campaignIndex, priceMicros);
                grants.add(new Grant(request.streamId(), request.sequence(), campaignIndex, priceMicros));
            }
            if (remainingMicros < priceMicros) {
                reviewer.updateExhaustion(campaignIndex);
            }
            if (remainingMicros >= 0) {
                return;
            }
            reviewer.scheduleReview(campaignIndex); // Slices that are too small for a floor may need a recall.
        }
    }
}
