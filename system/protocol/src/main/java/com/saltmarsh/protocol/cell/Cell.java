package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.CatalogFollower;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ProtocolNode;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.bidder.Matcher;
import com.saltmarsh.protocol.message.CellMessage;
import com.saltmarsh.protocol.message.CellMessage.BackupAssignment;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.CellHello;
import com.saltmarsh.protocol.message.CellMessage.DrainConfirmation;
import com.saltmarsh.protocol.message.CellMessage.DrainRequest;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.CellMessage.LeaseOpened;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.message.CellMessage.PendingAccepted;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.CellMessage.SampleReply;
import com.saltmarsh.protocol.message.CellMessage.SampleRequest;
import com.saltmarsh.protocol.message.CellMessage.WithdrawalReply;
import com.saltmarsh.protocol.message.DelegateMessage;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.message.StreamMessage.StreamHello;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The protocol logic of a gateway: it follows the wallet leader and holds one cell lease after another. */
public final class Cell implements ProtocolNode {
    private final CellConfig config;
    private final Clock clock;
    private final ReceiptLog receiptLog;
    private final EventListener listener;
    private final WalletLink link = new WalletLink();
    private final Catalog catalog = new Catalog();
    private final CatalogFollower catalogFollower = new CatalogFollower(this::putCampaign);
    private final ReplicaConnections replicas;
    private final RequestSampler sampler;
    private final LogReporter logReporter;
    private final Withdrawal withdrawal;
    private final @Nullable EmbeddedBidder embeddedBidder;
    private @Nullable ActiveLease lease;
    private volatile @Nullable RankingPermit rankingPermit;
    private long highestCommitIndex;
    /** A second request to the same leader would fence the lease that the first one opens. */
    private boolean isLeaseRequested;

    private boolean draining;
    private boolean isDrainConfirmed;

    /** The closed leases whose responses workers may still be writing. */
    private final List<ActiveLease> closedLeases = new ArrayList<>();

    private boolean warmingUp;
    private boolean hasOutageNotice;
    /** The gateway takes no lease until its disk works again. */
    private boolean awaitingDisk;
    /** The wallet lost commits. The gateway takes no further lease until it is restarted. */
    private boolean stopped;

    /** {@code embeddedMatcher} is that of the gateway's embedded bidder, or null if it has none. */
    public Cell(
            CellConfig config,
            Clock clock,
            ReceiptLog receiptLog,
            EventListener listener,
            @Nullable Matcher embeddedMatcher) {
        this.config = config;
        this.clock = clock;
        this.receiptLog = receiptLog;
        this.listener = listener;
        this.replicas = new ReplicaConnections(config, clock, link, catalogFollower);
        this.sampler = new RequestSampler(clock.getNanos());
        this.withdrawal =
                new Withdrawal(clock, link, () -> lease != null && !warmingUp && lease.isServing() && !lease.isReady());
        this.logReporter = new LogReporter(receiptLog, link);
        this.embeddedBidder =
                embeddedMatcher == null ? null : new EmbeddedBidder(this, config, clock, embeddedMatcher, listener);
    }

    /** Speeds up the calls of {@link #onRequest} that follow for these callers, and has no other effect. */
    public void prefetchRequests(List<? extends Caller> callers) {
        if (lease != null) {
            lease.prefetchRequests(callers);
        }
    }

    /** Starts an auction. The cell keeps {@code body}, and answers {@code caller} before the deadline. */
    public void onRequest(byte[] body, long arrivalNanos, Caller caller) {
        sampler.offerRequest(body, arrivalNanos);
        if (lease != null && lease.isServing()) {
            lease.pipeline.onRequest(body, arrivalNanos, caller);
        } else {
            caller.sendNoBid(NoBidReason.UNAVAILABLE);
        }
    }

    /** Has the effect of {@link #onRequest} for each request of {@code batches}, at a fraction of the cost. */
    public void onRankedBatches(List<RankedBatch> batches) {
        if (lease == null || !lease.tryStartBatches(batches)) {
            for (RankedBatch batch : batches) {
                for (int index = 0; index < batch.size(); index++) {
                    onRequest(batch.getBody(index), batch.getArrivalNanos(index), batch.getCaller(index));
                }
            }
        }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
        if (embeddedBidder != null && embeddedBidder.tryAcceptMessage(connection, message)) {
            return;
        }
        if (replicas.tryAcceptMessage(connection, message)) {
            return;
        }
        if (message instanceof LeaderAnnouncement announcement) {
            onAnnouncement(connection, announcement);
        } else if (message instanceof DelegateMessage.DelegatedReply delegated) {
            ActiveLease current = findLease(delegated.reply().leaseId());
            if (current != null) {
                current.pipeline.onGrantReply(current.route.acceptReply(delegated));
            }
        } else if (message instanceof SampleRequest request) {
            connection.send(new SampleReply(request.sampleId(), sampler.listBodies(clock.getNanos())));
        } else if (link.isLeader(connection)) {
            onLeaderMessage(message);
        } else if (message instanceof StreamHello hello) {
            ActiveLease current = findLease(hello.leaseId());
            if (current == null
                    || !current.isServing()
                    || !current.streamTable.tryAttach(connection, hello, clock.getNanos())) {
                connection.close();
            }
        } else if (lease != null) {
            lease.streamTable.onMessage(connection, message);
        }
    }

    private void onAnnouncement(Connection connection, LeaderAnnouncement announcement) {
        if (link.isFromOtherRestore(announcement)) {
            listener.onEvent(Event.WALLET_REGRESSED, "the wallet was restored; restart this gateway");
            stopBidding("the wallet was restored");
        }
        if (stopped || !link.tryFollow(connection, announcement)) {
            return;
        }
        if (announcement.commitIndex() < highestCommitIndex) {
            listener.onEvent(
                    Event.WALLET_REGRESSED,
                    "the leader of term=%d has commitIndex=%d, but this gateway has seen commitIndex=%d"
                            .formatted(announcement.term(), announcement.commitIndex(), highestCommitIndex));
            stopped = true;
            stopBidding("the wallet lost commits");
            return;
        }
        isLeaseRequested = false;
        sendHello();
        replicas.catalogDownload.requestFromLeader();
    }

    private void sendHello() {
        if (lease != null) {
            link.send(new CellHello(link.getTerm(), config.terms(), lease.id, config.canAwaitRecall()));
            lease.reporter.resendReport();
            lease.recorder.resendPendingReceipts();
        } else if (canTakeLease() && !isLeaseRequested) {
            isLeaseRequested = true;
            link.send(new CellHello(link.getTerm(), config.terms(), 0, config.canAwaitRecall()));
        } else if (draining) {
            link.send(new DrainRequest(config.terms().gateway().name()));
        }
    }

    private void onLeaderMessage(Message message) {
        switch (message) {
            case BackupAssignment assignment ->
                receiptLog.assignBackups(
                        config.terms().gateway(),
                        assignment.stores(),
                        CopyPlacement.computeHostCount(config.terms().witnesses()));
            case LogRequest request when findLease(request.leaseId()) == null -> logReporter.onRequest(request);
            case Message.OutageNotice _ -> hasOutageNotice = true;
            case WithdrawalReply reply -> withdrawal.onReply(reply);
            case DrainConfirmation _ -> isDrainConfirmed = true;
            case LeaseOpened opened -> {
                isLeaseRequested = false;
                if (lease == null && canTakeLease()) {
                    lease = new ActiveLease(
                            opened.leaseId(),
                            config,
                            clock,
                            link,
                            new GrantRoute(link, replicas.delegationIds, catalog),
                            catalog,
                            receiptLog,
                            listener,
                            embeddedBidder);
                    listener.onEvent(Event.LEASE_OPENED, "leaseId=" + opened.leaseId());
                }
            }
            default -> {
                if (lease != null) {
                    onLeaseMessage(lease, message);
                }
            }
        }
    }

    private void onLeaseMessage(ActiveLease current, Message message) {
        switch (message) {
            case GrantReply reply when reply.leaseId() == current.id -> current.pipeline.onGrantReply(reply);
            case PendingAccepted accepted
            when accepted.leaseId() == current.id -> current.pipeline.onPendingAccepted(accepted);
            case ReportReply reply when reply.leaseId() == current.id -> onReportReply(current, reply);
            case CellMessage.DemandShare(int percent) -> current.wallet.demandShare = percent / 100.0;
            case DelegateMessage.DelegateAssignment assignment
            when assignment.leaseId() == current.id -> current.route.onAssignment(assignment);
            case BudgetNotice notice -> current.applyNotice(notice);
            default -> {}
        }
    }

    private void onReportReply(ActiveLease current, ReportReply reply) {
        if (!current.reporter.tryAcceptReply(reply)) {
            return;
        }
        receiptLog.setBackupFloor(reply.storeFloor());
        current.witnessTable.setFloor(reply.cellFloor());
        highestCommitIndex = Math.max(highestCommitIndex, reply.commitIndex());
        if (reply.state() == LeaseState.OPEN) {
            current.applyReply(reply);
        } else if (reply.state() == LeaseState.CLOSED) {
            dropLease(current, "the wallet closed the lease");
            sendHello();
        } else if (current.isServing()) {
            listener.onEvent(Event.LEASE_FENCED, "leaseId=" + current.id);
            current.abortLease("the lease is fenced");
        }
    }

    @Override
    public void onClosed(Connection connection) {
        link.onClosed(connection);
        replicas.onClosed(connection);
        if (embeddedBidder != null) {
            embeddedBidder.onClosed(connection);
        }
        if (lease != null) {
            lease.streamTable.onClosed(connection, clock.getNanos());
        }
    }

    @Override
    public long poll() {
        replicas.sendRequestsIfDue(/* needsLeader= */ !stopped && !draining);
        withdrawal.sendRequestIfDue();
        if (awaitingDisk && !receiptLog.hasFailed()) {
            awaitingDisk = false;
            sendHello();
        }
        if (embeddedBidder == null) {
            return pollLease();
        }
        long delayNanos;
        long bidderDelayNanos;
        var _ = embeddedBidder.deliverMessages();
        do {
            delayNanos = pollLease();
            // The writes to its witnesses overlap the sync that the lease has just requested.
            bidderDelayNanos = embeddedBidder.poll();
        } while (embeddedBidder.deliverMessages());
        renewRankingPermit();
        return Math.min(delayNanos, bidderDelayNanos);
    }

    /** Workers read the field for each request, so it is written only when it changes. */
    private void renewRankingPermit() {
        RankingPermit previous = rankingPermit;
        RankingPermit renewed = lease == null ? null : lease.renewRankingPermit(previous);
        if (!Objects.equals(renewed, previous)) {
            rankingPermit = renewed;
        }
    }

    /** Returns null while requests go to standalone bidders. Any thread may call this. */
    public @Nullable RankingPermit getRankingPermit() {
        return rankingPermit;
    }

    /** Returns whether the cell needs to see the next request even if it has no candidate. Any thread may call this. */
    public boolean isSampleDue(long arrivalNanos) {
        return sampler.isSampleDue(arrivalNanos);
    }

    private long pollLease() {
        closedLeases.removeIf(closed -> !closed.hasOpenDelivery());
        return lease == null ? Timeouts.TICK_NANOS : lease.poll(warmingUp);
    }

    public void onLogSynced(long leaseId, long position) {
        ActiveLease current = findLease(leaseId);
        if (current != null) {
            current.onLogSynced(position);
        }
    }

    public void onLogBackedUp(long leaseId, long position) {
        ActiveLease current = findLease(leaseId);
        if (current != null) {
            current.log.onBackedUp(position);
        }
    }

    public void onLogRead(LogReport report) {
        logReporter.sendPart(report, 0);
    }

    /** Stops bidding and reporting. The wallet then fences the lease, and the bidders close its streams. */
    public void onLogFailed() {
        awaitingDisk = true;
        stopBidding("the receipt log failed");
        sendHello();
    }

    /** While set, the wallet assigns no bidder, but can request the logs of this gateway's earlier leases. */
    public void setWarmingUp(boolean warmingUp) {
        this.warmingUp = warmingUp;
    }

    /** Returns whether a leader has sent a {@link Message.OutageNotice} since this node's start. */
    public boolean hasOutageNotice() {
        return hasOutageNotice;
    }

    public void startDrain() {
        draining = true;
        if (lease != null) {
            lease.startDrain();
        } else {
            sendHello();
        }
    }

    /** Returns whether the wallet has closed every lease of this gateway, those of earlier processes included, and every response is written. */
    public boolean isDrained() {
        return isDrainConfirmed && closedLeases.isEmpty();
    }

    /** A gateway that misses its deadlines is not ready while others can replace it. */
    public void setMissingDeadlines(boolean isMissingDeadlines) {
        withdrawal.setRequested(isMissingDeadlines);
    }

    public boolean isReady() {
        return lease != null && lease.isReady() && !withdrawal.isActive();
    }

    /** Returns the number of requests that the embedded bidder has been given since this node's start. */
    public long getEmbeddedAuctionCount() {
        return embeddedBidder == null ? 0 : embeddedBidder.getAuctionCount();
    }

    public EmbeddedState getEmbeddedState() {
        if (embeddedBidder == null) {
            return EmbeddedState.OFF;
        }
        return lease == null ? EmbeddedState.STARTING : lease.getEmbeddedState();
    }

    public CellStatus getStatus() {
        if (lease == null) {
            return new CellStatus(0, 0, 0, 0, 0, BidderDemand.MIN_BIDDER_COUNT, 0, catalog.getVersion(), 0, 0);
        }
        return lease.getStatus();
    }

    private void putCampaign(CatalogEntry change) {
        CatalogEntry entry = catalog.applyChange(change);
        catalog.setLedgerVersion(catalogFollower.getLedgerVersion());
        if (lease != null) {
            lease.putCampaign(entry);
        }
    }

    private @Nullable ActiveLease findLease(long leaseId) {
        return lease != null && lease.id == leaseId ? lease : null;
    }

    private boolean canTakeLease() {
        return !stopped && !draining && !awaitingDisk;
    }

    private void stopBidding(String cause) {
        if (lease != null) {
            dropLease(lease, cause);
        }
    }

    private void dropLease(ActiveLease current, String cause) {
        current.abortLease(cause);
        receiptLog.closeLog();
        closedLeases.add(current);
        lease = null;
        listener.onEvent(Event.LEASE_CLOSED, "leaseId=%d: %s".formatted(current.id, cause));
    }
}
