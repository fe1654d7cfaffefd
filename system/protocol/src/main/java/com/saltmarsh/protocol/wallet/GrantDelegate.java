package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateAnnouncement;
import com.saltmarsh.protocol.message.DelegateMessage.DelegateHello;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedBatch;
import com.saltmarsh.protocol.message.DelegateMessage.DelegatedReply;
import com.saltmarsh.protocol.message.DelegateMessage.ShareReport;
import com.saltmarsh.protocol.message.DelegateMessage.ShareUpdate;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.OfferId;
import com.saltmarsh.protocol.model.RefusedPrice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Answers grant requests on a follower, from a share that the leader has reserved. It reads no ledger, and is thread-safe, so
 * that a request need not wait for the ledger's thread.
 */
final class GrantDelegate {
    /** Reports and forwarded requests share one packet in this interval. */
    private static final long REPORT_INTERVAL_NANOS = 500_000;

    /** In a batch of this size a runner-up is granted in place of an empty share, whose rest other requests soon spend. */
    private static final int BURST_REQUEST_COUNT = 4;

    private final Clock clock;
    private final WalletLink link = new WalletLink();
    private final Set<Connection> gateways = new LinkedHashSet<>();

    /** The connections that were sent grants of the present delegation. */
    private final Set<Connection> grantedGateways = new HashSet<>();

    private final List<GrantBatch> forwardedBatches = new ArrayList<>();
    private long delegationId;
    private LongColumn share = new LongColumn();

    /** The lowest prices that neither the leader nor a follower can grant. See {@link RefusedPrice}. */
    private LongColumn refusedPrices = new LongColumn();

    private ShareReport report = createReport();
    private long reportNanos;

    GrantDelegate(Clock clock) {
        this.clock = clock;
    }

    private static ShareReport createReport() {
        return new ShareReport(new Amounts(), new Amounts());
    }

    /** Returns false if {@code message} is for the rest of the replica. {@code ownTerm} is the term that this replica leads, or 0. */
    synchronized boolean tryAcceptMessage(Connection connection, Message message, long ownTerm) {
        switch (message) {
            case Message.LeaderAnnouncement announcement -> {
                if (link.tryFollow(connection, announcement)) {
                    startDelegation(0);
                    if (announcement.term() != ownTerm) {
                        link.send(new DelegateHello(announcement.term()));
                    }
                }
            }
            case ShareUpdate update -> {
                if (link.isLeader(connection)) {
                    applyUpdate(update);
                }
            }
            case DelegatedBatch batch -> onDelegatedBatch(connection, batch);
            case Message.ReplicaList _, Message.TokenList _, Message.OutageNotice _ -> {}
            default -> {
                if (message instanceof Message.ReplicaProbe probe
                        && probe.role() == NodeInfo.Role.GATEWAY
                        && gateways.add(connection)
                        && delegationId != 0) {
                    connection.send(new DelegateAnnouncement(delegationId));
                }
                return false;
            }
        }
        return true;
    }

    synchronized void onDelegatedBatch(Connection gateway, DelegatedBatch delegated) {
        if (delegated.delegationId() == delegationId) {
            answerBatch(gateway, delegated.batch());
        }
    }

    private void startDelegation(long id) {
        if (id != delegationId) {
            delegationId = id;
            share = new LongColumn();
            refusedPrices = new LongColumn();
            report = createReport();
            forwardedBatches.clear();
            grantedGateways.clear();
            gateways.forEach(gateway -> gateway.send(new DelegateAnnouncement(id)));
        }
    }

    private void applyUpdate(ShareUpdate update) {
        startDelegation(update.delegationId());
        update.refusedPrices().forEach(refusedPrices::set);
        update.changes().forEach((campaignIndex, micros) -> {
            long changeMicros = Math.max(micros, -share.get(campaignIndex));
            share.add(campaignIndex, changeMicros);
            if (changeMicros < 0) {
                report.returned().add(campaignIndex, -changeMicros);
            }
        });
    }

    private void answerBatch(Connection gateway, GrantBatch batch) {
        List<Grant> grants = new ArrayList<>();
        List<GrantRequest> forwarded = new ArrayList<>();
        List<OfferId> refusals = new ArrayList<>();
        for (GrantRequest request : batch.requests()) {
            Amounts prices = listGrantablePrices(request);
            if (prices.isEmpty()) {
                refusals.add(new OfferId(request.streamId(), request.sequence()));
                continue;
            }
            int index = findFundedIndex(prices, batch.requests().size() >= BURST_REQUEST_COUNT ? prices.size() : 1);
            if (index < 0) {
                forwarded.add(request);
                continue;
            }
            var grant = new Grant(
                    request.streamId(), request.sequence(), prices.getCampaignIndex(index), prices.getMicros(index));
            share.add(grant.campaignIndex(), -grant.priceMicros());
            report.granted().add(grant.campaignIndex(), grant.priceMicros());
            grants.add(grant);
        }
        if (!grants.isEmpty()) {
            grantedGateways.add(gateway);
        }
        if (!grants.isEmpty() || !refusals.isEmpty()) {
            gateway.send(new DelegatedReply(delegationId, new GrantReply(batch.leaseId(), grants, refusals)));
        }
        if (!forwarded.isEmpty()) {
            forwardedBatches.add(new GrantBatch(batch.leaseId(), batch.timeoutNanos(), forwarded));
        }
    }

    /** All cells ask for an exhausted campaign until they learn of that, and the leader has too few packets to refuse each. */
    private Amounts listGrantablePrices(GrantRequest request) {
        var prices = new Amounts(request.prices().size());
        request.prices().forEach((campaignIndex, priceMicros) -> {
            if (campaignIndex < 0 || RefusedPrice.canPay(refusedPrices.get(campaignIndex), priceMicros)) {
                prices.add(campaignIndex, priceMicros);
            }
        });
        return prices;
    }

    /** Returns the first of the leading {@code maxCount} prices that the share can pay, or -1. The leader checks all others. */
    private int findFundedIndex(Amounts prices, int maxCount) {
        for (int index = 0; index < Math.min(maxCount, prices.size()); index++) {
            int campaignIndex = prices.getCampaignIndex(index);
            long priceMicros = prices.getMicros(index);
            if (campaignIndex >= 0 && priceMicros > 0 && share.get(campaignIndex) >= priceMicros) {
                return index;
            }
        }
        return -1;
    }

    /** Only the end of the delegation frees the grants that a gateway's connection has lost. */
    synchronized void onClosed(Connection connection) {
        Connection leader = link.getLeader();
        if (leader != null && (link.isLeader(connection) || grantedGateways.contains(connection))) {
            leader.close();
            link.onClosed(leader);
            startDelegation(0);
        }
        gateways.remove(connection);
        grantedGateways.remove(connection);
    }

    /** Returns the delay until the next report is due. */
    synchronized long sendReportIfDue() {
        if (delegationId == 0) {
            return Long.MAX_VALUE;
        }
        long intervalNanos = !forwardedBatches.isEmpty() || !report.returned().isEmpty()
                ? REPORT_INTERVAL_NANOS
                : report.granted().isEmpty() ? Timeouts.HEARTBEAT_NANOS : 4 * REPORT_INTERVAL_NANOS;
        long delayNanos = reportNanos + intervalNanos - clock.getNanos();
        if (delayNanos > 0 && delayNanos <= intervalNanos) {
            return delayNanos;
        }
        reportNanos = clock.getNanos();
        link.send(report);
        report = createReport();
        forwardedBatches.forEach(link::send);
        forwardedBatches.clear();
        return Timeouts.HEARTBEAT_NANOS;
    }
}
