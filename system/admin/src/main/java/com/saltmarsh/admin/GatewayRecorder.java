package com.saltmarsh.admin;

import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts.LogBound;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.finance.RecordedCampaigns;
import com.saltmarsh.receipt.finance.RecordedSettlements;
import com.saltmarsh.receipt.finance.RestoreTable;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.replication.StoreClients;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The {@link RestoreRecorder} of a wallet replica, and the leader's tasks that keep its copies current. */
final class GatewayRecorder implements RestoreRecorder {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);
    /** Each round sends all settlements again. */
    private static final Duration SETTLEMENT_INTERVAL = Duration.ofMinutes(1);

    private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_ATTEMPTS = 10;

    private final LedgerClient ledgerClient;
    private final Supplier<StoreClients> clientFactory;
    private final MembershipPublisher membership;
    private final TableCopier campaignCopier;
    private final TableCopier settlementCopier;
    private final PresumedSpendRecorder presumedSpend;
    private final ClosedDayRecorder closedDays;
    private final CampaignRecovery recovery;
    private final Clock clock;
    /** The restore that this process has announced to a gateway. A later restore reads only announced ledgers' copies. */
    private volatile long publishedRestoreId;

    GatewayRecorder(LedgerClient ledgerClient, Supplier<StoreClients> clientFactory, Clock clock) {
        this.ledgerClient = ledgerClient;
        this.clientFactory = clientFactory;
        this.clock = clock;
        membership = new MembershipPublisher(ledgerClient);
        recovery = new CampaignRecovery(ledgerClient, clientFactory, clock);
        campaignCopier = new TableCopier(clientFactory);
        settlementCopier = new TableCopier(clientFactory);
        presumedSpend = new PresumedSpendRecorder(ledgerClient, clientFactory);
        closedDays = new ClosedDayRecorder(ledgerClient, clientFactory);
    }

    /** Starts threads that run until the process exits, and work while {@code isLeader} holds. */
    void startLeaderTasks(BooleanSupplier isLeader) {
        List<LeaderTasks.Task> tasks = List.of(
                new LeaderTasks.Task("membership", ROUND_INTERVAL, LedgerView::getClusterHistory, clients -> {
                    runMembershipRound(clients);
                    return true;
                }),
                new LeaderTasks.Task("campaigns", ROUND_INTERVAL, LedgerView::getClusterHistory, _ -> copyCampaigns()),
                new LeaderTasks.Task(
                        "settlements",
                        SETTLEMENT_INTERVAL,
                        ledger -> List.of(
                                ledger.getClusterHistory(),
                                ledger.getRecoveredReceipts().size(),
                                DailyRow.toEpochDay(ledger.getTimeMillis()),
                                ledger.getPrunedReceipts().pruneCount()),
                        this::copySettlementsAndDays));
        new LeaderTasks(ledgerClient, clientFactory, isLeader).startTasks(tasks);
    }

    @Override
    public void recordCampaigns() throws InterruptedException {
        long deadlineNanos = clock.getNanos() + RECORD_TIMEOUT.toNanos();
        while (!copyCampaigns()) {
            LedgerView ledger = copyLocalLedger();
            if (ledger.getPendingRestore().isPending()) {
                throw new HttpProblem(
                        503,
                        "the change is committed, and stays pending until `saltmarsh wallet finish-restore`, which keeps it; if you restore the backup again before that, repeat the change");
            }
            List<String> gatewayNames =
                    listAdmittedGateways(ledger).stream().map(NodeInfo::name).toList();
            // Every gateway gets a lease, and with it an id, before it does anything else.
            if (gatewayNames.isEmpty() && ledger.getLeaseTable().getLastId() == 0) {
                return;
            }
            if (clock.getNanos() - deadlineNanos >= 0) {
                throw new HttpProblem(
                        503,
                        "the change is committed and stays pending, because no gateway has stored it within %d s, and a restore from a backup would lose it; start %s, which then stores it, and repeat the write to confirm that"
                                .formatted(
                                        RECORD_TIMEOUT.toSeconds(),
                                        gatewayNames.isEmpty() ? "a gateway" : "one of gateways=" + gatewayNames));
            }
            Thread.sleep(RETRY_INTERVAL);
        }
    }

    /** Returns the gateways that a restore requires. It may not know of the others. */
    static List<NodeInfo> listAdmittedGateways(LedgerView ledger) {
        ClusterHistory history = ledger.getClusterHistory();
        return ledger.getNodes().stream()
                .filter(node -> node.role() == NodeInfo.Role.GATEWAY
                        && !history.unadmittedNames().contains(node.name()))
                .toList();
    }

    /** Returns whether a gateway knows the restore from which {@code ledger} descends, if there was one. */
    private boolean publishRestore(LedgerView ledger) {
        long restoreId = ledger.getLeaseTable().getRestoreId();
        if (restoreId != publishedRestoreId) {
            try (StoreClients clients = clientFactory.get()) {
                Set<String> informedNames = membership.publishMembership(ledger, clients);
                if (listAdmittedGateways(ledger).stream().noneMatch(node -> informedNames.contains(node.name()))) {
                    return false;
                }
            }
            publishedRestoreId = restoreId;
        }
        return true;
    }

    @Override
    public Set<Integer> recordPresumedSpend() {
        return presumedSpend.awaitCopy();
    }

    @Override
    public boolean recordClosedDays() {
        // A cluster that never had a lease has no rows, and no gateway to store them.
        if (ledgerClient.readLocalLedger(ledger -> ledger.getLeaseTable().getLastId() == 0)) {
            return true;
        }
        try (StoreClients clients = clientFactory.get()) {
            return copySettlementsAndDays(clients);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public void recoverCampaigns() {
        recovery.recoverCampaigns();
    }

    @Override
    public void recordLeases() throws InterruptedException {
        try (StoreClients clients = clientFactory.get()) {
            var _ = membership.publishMembership(copyLocalLedger(), clients);
            var _ = copySettlementsAndDays(clients);
        }
        // A removed gateway may have had the only copy.
        var _ = copyCampaigns();
    }

    void runMembershipRound(StoreClients clients) {
        membership.runRound(copyLocalLedger(), clients);
    }

    private boolean copyCampaigns() throws InterruptedException {
        TableCopier.Result result = TableCopier.Result.OUTDATED;
        for (int attempt = 0; attempt < MAX_ATTEMPTS && result == TableCopier.Result.OUTDATED; attempt++) {
            Thread.sleep(RETRY_INTERVAL.multipliedBy(attempt));
            LedgerView ledger = copyLocalLedger();
            RestoreTable table = RecordedCampaigns.createTable(ledger);
            result = isRecordable(ledger) && publishRestore(ledger)
                    ? campaignCopier.copyTable(table, ledger)
                    : TableCopier.Result.FAILED;
        }
        return result == TableCopier.Result.STORED;
    }

    /** A restore needs the settlements and the campaigns that the closed days refer to, so a later state of those is copied first. */
    private boolean copySettlementsAndDays(StoreClients clients) throws InterruptedException {
        LedgerView ledger = copyLocalLedger();
        return copySettlements(clients)
                && (ledger.getDailySpend().closedDays().firstOpenDay() == 0
                        || (copyCampaigns() && closedDays.copyTable(ledger)));
    }

    private synchronized boolean copySettlements(StoreClients clients) throws InterruptedException {
        LedgerView ledger = copyLocalLedger();
        // Older totals would restore presumed spend that the settlements have since confirmed.
        if (!isRecordable(ledger) || !presumedSpend.copyTable(ledger)) {
            return false;
        }
        Inventory inventory = clients.fetchInventory(ledger, MembershipPublisher.REQUEST_TIMEOUT);
        List<LogBound> logEnds = RecordedSettlements.findLogEnds(ledger, inventory);
        return settlementCopier.copyTable(RecordedSettlements.createTable(ledger, logEnds), ledger)
                == TableCopier.Result.STORED;
    }

    static boolean isRecordable(LedgerView ledger) {
        return !ledger.getPendingRestore().isPending()
                && ledger.getClusterHistory().clusterId() != 0;
    }

    /** Needs no read barrier, because a store keeps the later of two states. */
    private LedgerView copyLocalLedger() {
        return new Ledger(ledgerClient.readLocalLedger(LedgerView::captureQuerySnapshot));
    }
}
