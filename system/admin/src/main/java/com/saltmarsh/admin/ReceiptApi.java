package com.saltmarsh.admin;

import static com.saltmarsh.security.Scope.ADMIN;
import static com.saltmarsh.security.Scope.READ_ONLY;

import com.saltmarsh.http.Router;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.receipt.finance.ScanContext;
import com.saltmarsh.receipt.replication.StoreClients;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The HTTP API of receipts and ledger backups, which every wallet replica serves. */
public final class ReceiptApi {
    private final ReceiptEndpoints receipts;
    private final PruneEndpoint prune;
    private final LateReceiptRecorder lateReceipts;
    private final DailySpendEndpoint dailySpend;
    private final BackupEndpoints backups;
    private final GatewayRecorder recorder;
    private final ArchiveEndpoint archive;
    private final LedgerClient ledgerClient;
    private final SpendRollup rollup;
    private final Supplier<StoreClients> clientFactory;

    public ReceiptApi(WalletAccess wallet, Clock clock, Timeouts timeouts, Supplier<StoreClients> clientFactory) {
        ledgerClient = new LedgerClient(wallet);
        var scans = new ReceiptScans(clientFactory);
        var ledgerReader = new CompleteLedgerReader(ledgerClient);
        this.clientFactory = clientFactory;
        recorder = new GatewayRecorder(ledgerClient, clientFactory, clock);
        rollup = new SpendRollup(ledgerClient, ledgerReader, recorder, clock);
        var reportWaiter = new ReportWaiter(ledgerClient, clock, timeouts.leaseTtl());
        receipts = new ReceiptEndpoints(ledgerClient, ledgerReader, scans, reportWaiter);
        lateReceipts = new LateReceiptRecorder(ledgerClient);
        prune = new PruneEndpoint(ledgerClient, lateReceipts, rollup, scans, clock);
        dailySpend = new DailySpendEndpoint(ledgerClient, ledgerReader, rollup, reportWaiter, scans);
        archive = new ArchiveEndpoint(ledgerClient, scans);
        backups = new BackupEndpoints(ledgerClient, scans, clock);
    }

    public RestoreRecorder getRestoreRecorder() {
        return recorder;
    }

    /** Keeps the daily spend and the copies for a restore current, confirms presumed bids, archives receipts and removes drained gateways, while {@code isLeader} holds. */
    public void startLeaderTasks(BooleanSupplier isLeader, PrometheusRegistry registry) {
        GaugeWithCallback.builder()
                .name("saltmarsh_wallet_rollup_failure_seconds")
                .help("For how long the rollup of daily spend has failed; 0 except on the leader")
                .callback(callback -> callback.call((double) rollup.getFailureSeconds()))
                .register(registry);
        recorder.startLeaderTasks(isLeader);
        new GatewayRemover(ledgerClient, clientFactory.get()).startRemoving(isLeader);
        Thread.ofPlatform()
                .daemon()
                .name("late-receipts")
                .start(() -> lateReceipts.runPeriodically(isLeader, clientFactory.get()));

        Thread.ofPlatform().daemon().name("spend-rollup").start(() -> rollup.runPeriodically(isLeader, clientFactory));
        Thread.ofPlatform()
                .daemon()
                .name("receipt-archive")
                .start(() -> archive.runPeriodically(isLeader, clientFactory.get()));
    }

    void runMembershipRound() {
        try (StoreClients clients = clientFactory.get()) {
            recorder.runMembershipRound(clients);
        }
    }

    void runRollupRound() throws IOException {
        try (StoreClients clients = clientFactory.get()) {
            rollup.closeDays(new ScanContext(clients, _ -> {}), 0);
        }
    }

    void runLateReceiptRound() throws IOException {
        try (StoreClients clients = clientFactory.get()) {
            lateReceipts.recordReceipts(new ScanContext(clients, _ -> {}));
        }
    }

    void runArchiveRound() {
        try (StoreClients clients = clientFactory.get()) {
            archive.runRound(clients);
        }
    }

    public void addRoutes(Router router) {
        router.addRoute(
                        "GET",
                        "/v1/receipts{?from,to,campaign_id,format,allow_incomplete}",
                        READ_ONLY,
                        receipts::exportReceipts)
                .addRoute(
                        "GET",
                        "/v1/spend/daily{?from,to,advertiser_id,campaign_id,format,allow_incomplete}",
                        READ_ONLY,
                        dailySpend::listRows)
                .addRoute("GET", "/v1/receipts:status", READ_ONLY, receipts::getReplicationStatus)
                .addRoute("GET", "/v1/receipts:reconcile{?progress}", READ_ONLY, receipts::reconcileReceipts)
                .addRoute(
                        "POST",
                        "/v1/receipts:prune{?before,export_count,export_digest,dry_run,include_scope,allow_incomplete,progress}",
                        ADMIN,
                        prune::pruneReceipts)
                .addRoute(
                        "POST",
                        "/v1/receipts:rescan-archive{?allow_incomplete,adopt_legacy_keys,progress}",
                        ADMIN,
                        archive::handleRescan)
                .addRoute("GET", "/v1/wallet:backup", ADMIN, backups::getBackup)
                .addRoute(
                        "POST",
                        "/v1/wallet:finish-restore{?dry_run,allow_incomplete,confirm_gateways,progress}",
                        ADMIN,
                        backups::finishRestore);
    }
}
