package com.saltmarsh.node.wallet;

import com.saltmarsh.admin.AdminApi;
import com.saltmarsh.admin.GatewayStatusApi;
import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.admin.PricerApi;
import com.saltmarsh.admin.ReceiptApi;
import com.saltmarsh.admin.ReplicaAdministrator;
import com.saltmarsh.admin.ReplicaApi;
import com.saltmarsh.admin.ReplicaTokens;
import com.saltmarsh.admin.RestoredTokens;
import com.saltmarsh.admin.TimeApi;
import com.saltmarsh.admin.TokenApi;
import com.saltmarsh.admin.TokenMigration;
import com.saltmarsh.admin.TokenService;
import com.saltmarsh.admin.UpgradeApi;
import com.saltmarsh.admin.WalletBackup;
import com.saltmarsh.console.ConsoleRoutes;
import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.node.Halt;
import com.saltmarsh.node.HeapSizer;
import com.saltmarsh.node.NodeOptions;
import com.saltmarsh.node.NodeProcess;
import com.saltmarsh.node.SystemClock;
import com.saltmarsh.node.WalletConnection;
import com.saltmarsh.node.warmup.WalletWarmUp;
import com.saltmarsh.process.DataDirectory;
import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.wallet.OutageDetector;
import com.saltmarsh.raft.ClusterIdentity;
import com.saltmarsh.raft.RaftBootstrap;
import com.saltmarsh.raft.RaftConfig;
import com.saltmarsh.raft.RaftTransport;
import com.saltmarsh.raft.RaftWarmUp;
import com.saltmarsh.receipt.ReceiptNode;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.security.RecoverySecret;
import com.saltmarsh.security.Token;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.ServerIdentity;
import com.saltmarsh.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A wallet process: the replicated ledger and a receipt store, behind a Raft port, a peer port and an HTTP port. */
public final class WalletNode {
    private static final Logger LOG = LoggerFactory.getLogger(WalletNode.class);
    private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(2);
    private static final long REGISTRATION_RETRY_MILLIS = 50;
    private static final long DUPLICATE_NAME_RETRY_MILLIS = 2_000;
    /** Below the 1 s after which health probes commonly time out. */
    private static final Duration READINESS_TIMEOUT = Duration.ofMillis(500);

    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);
    /** The time in which the cells must recover, for which they need the CPUs that they share with this replica. */
    private static final Duration WARM_UP_DELAY = Duration.ofSeconds(5);

    private static final Duration HEAP_TOUCH_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(3);
    /** Lets admin requests that are in progress finish before the process exits. */
    private static final Duration DRAIN_DELAY = Duration.ofMillis(250);

    private final ReplicatedWallet wallet;
    private final ReceiptNode receipts;
    private volatile boolean isRegistered;
    private volatile boolean isDraining;

    /** A leader whose heap grows stalls its grants for 10 ms at a time. See journal/stalls.md. */
    private volatile Future<?> heapTouch = new CompletableFuture<>();

    private WalletNode(ReplicatedWallet wallet, ReceiptNode receipts) {
        this.wallet = wallet;
        this.receipts = receipts;
    }

    /** Returns once the ports are open. The node is ready later, when it has caught up and filled its heap. */
    public static WalletNode start(
            NodeProcess process,
            RaftConfig raftConfig,
            Timeouts timeouts,
            @Nullable ArchiveConfig archive,
            int minDelegatedCellCount)
            throws IOException, InterruptedException {
        NodeOptions options = process.getOptions();

        var tokenMigration = TokenMigration.open(options.getDataDirectory(), options.getSecretsDirectory());
        process.getTokens().setRecoveryToken(RecoverySecret.replaceSecret(options.getDataDirectory()));
        var raftTransport = new RaftTransport(process.getTls());
        int peerThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 3, 1, 4);
        var wallet = new ReplicatedWallet(
                raftConfig, raftTransport, timeouts, new SystemClock(), process.getRegistry(), process.getNodeTokens());
        var transport = new Transport(
                EventLoops.createLowLatencyGroup("peer-io", peerThreadCount),
                process.getTls(),
                wallet::getUsableVersions);
        Clock clock = wallet.getLedgerClock();
        var receipts =
                ReceiptNode.openOnWallet(options.getDataDirectory(), archive, process.getTls(), process.getRegistry());
        var node = new WalletNode(wallet, receipts);

        Address peerAddress = options.getPeerListenAddress();
        wallet.getLog()
                .start(new Address(
                        peerAddress.host(), Address.parse(raftConfig.address()).port()));
        var tokenService = new TokenService(process.getNodeTokens());
        var serverIdentity = new ServerIdentity(
                options.getName(), options.getAdvertisedPeerAddress().toString());
        transport.listen(
                peerAddress,
                _ -> serverIdentity,
                Map.of(
                        WalletConnection.SERVICE,
                        wallet::createPeerListener,
                        ReceiptNode.SERVICE,
                        receipts::createListener,
                        TokenService.SERVICE,
                        () -> tokenService));

        wallet.startDelegation(minDelegatedCellCount, process.getTls(), options.getAdvertisedPeerAddress());
        var router = new Router();
        new HealthEndpoints(
                        process.getRegistry(),
                        () -> process.getTokens().isConfirmed(System.nanoTime()) && node.isReady())
                .addRoutes(router);
        var receiptApi = new ReceiptApi(wallet, clock, timeouts, receipts::createClients);
        var adminApi = new AdminApi(wallet, clock, timeouts, receiptApi.getRestoreRecorder());
        adminApi.addRoutes(router);
        adminApi.startSamplingSpend();
        new ReplicaTokens(
                        wallet,
                        process.getNodeTokens(),
                        timeouts.leaseTtl(),
                        tokenMigration,
                        RestoredTokens.create(wallet, transport, receipts::createClients))
                .startRenewing(adminApi.startMonitoringReportAges());
        new TimeApi(wallet, raftConfig.address(), wallet::measureClockOffsets).addRoutes(router);
        new PricerApi(wallet).addRoutes(router);
        new UpgradeApi(wallet).addRoutes(router);
        receiptApi.addRoutes(router);
        receiptApi.startLeaderTasks(wallet.getLog()::isLeading, process.getRegistry());
        new TokenApi(wallet, transport).addRoutes(router);
        new GatewayStatusApi(wallet, transport).addRoutes(router);
        ConsoleRoutes.addRoutes(router);
        new ReplicaApi(new ReplicaAdministrator(raftTransport, raftConfig.replicas()), wallet).addRoutes(router);
        HttpServer.start(EventLoops.createLoop("http"), process.getHttpBinding(), router, process.getTokens());

        receipts.startRepair(wallet::readLeaderLedger);
        if (node.detectOutage(clock)) {
            LOG.info("Deferring the warm-up by {} s, because no cell is bidding", WARM_UP_DELAY.toSeconds());
            node.heapTouch = CompletableFuture.completedFuture(null);
            Thread.ofPlatform().daemon().name("warm-up").start(Halt.guardTask(() -> runDeferredWarmUp(process)));
        } else {
            node.heapTouch = runWarmUp(process);
        }
        node.registerNode(options.createIdentity(NodeInfo.Role.WALLET));
        return node;
    }

    /** Returns false if this replica does not catch up within {@link #CATCH_UP_TIMEOUT}. */
    private boolean detectOutage(Clock clock) {
        return wallet.requestReadBarrier(CATCH_UP_TIMEOUT)
                .thenCompose(_ ->
                        wallet.readLedger(ledger -> OutageDetector.areCellsRecovering(ledger, clock.getEpochMillis())))
                .exceptionally(_ -> false)
                .join();
    }

    /** Returns the filling of the heap, which continues in the background. */
    private static Future<?> runWarmUp(NodeProcess process) throws InterruptedException {
        WalletWarmUp.warmWallet();
        RaftWarmUp.warmRaft(process.getTls(), process.getOptions().getDataDirectory());
        return HeapSizer.startTouching(HEAP_TOUCH_TIMEOUT);
    }

    private static void runDeferredWarmUp(NodeProcess process) {
        try {
            Thread.sleep(WARM_UP_DELAY);
            var _ = runWarmUp(process);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Creates, in {@code dataDirectory}, the first replica of a cluster whose ledger has only the digests of {@code tokens}. */
    public static ClusterIdentity formatLedger(Path dataDirectory, List<String> replicas, List<Token> tokens)
            throws IOException, InterruptedException {
        var ledger = new Ledger(LedgerSnapshot.createEmpty());
        var _ = ledger.applyCommand(0, 0, new AdminCommand.InitializeTokens(NodeTokens.createTable(tokens)));
        var _ = ledger.applyCommand(0, 0, new AdminCommand.ActivateVersion(LedgerSnapshot.FORMAT_VERSION));
        LedgerSnapshot snapshot = ledger.captureSnapshot();
        try (var _ = DataDirectory.lock(dataDirectory)) {
            ClusterIdentity identity = RaftBootstrap.formatWithSnapshot(
                    dataDirectory, replicas, output -> StorageFormat.SNAPSHOT_CODEC.write(snapshot, output), List.of());
            TokenMigration.markComplete(dataDirectory);
            return identity;
        }
    }

    /** Creates, in {@code dataDirectory}, the first replica of a cluster that continues from {@code backupFile}. Returns the backup's time. */
    public static long restoreBackup(Path backupFile, Path dataDirectory, List<String> replicas)
            throws IOException, InterruptedException {
        try (var _ = DataDirectory.lock(dataDirectory)) {
            return writeFirstSnapshot(backupFile, dataDirectory, replicas);
        }
    }

    private static long writeFirstSnapshot(Path backupFile, Path dataDirectory, List<String> replicas)
            throws IOException, InterruptedException {
        Path historyDirectory = PrivateFiles.createDirectory(dataDirectory.resolve("restore.tmp"));
        try {
            PathUtils.cleanDirectory(historyDirectory);
            WalletBackup backup = WalletBackup.read(backupFile, historyDirectory);
            LedgerSnapshot snapshot = PendingRestore.prepareSnapshot(
                    backup.snapshot(), backup.timeMillis(), new SecureRandom().nextLong());
            RaftBootstrap.formatWithSnapshot(
                    dataDirectory,
                    replicas,
                    output -> StorageFormat.SNAPSHOT_CODEC.write(snapshot, output),
                    backup.historyFiles());
            TokenMigration.recordRestore(dataDirectory, backup.formatVersion());
            return backup.timeMillis();
        } finally {
            PathUtils.deleteDirectory(historyDirectory);
        }
    }

    /** Prepares the exit. The log needs no closing, because it acknowledges nothing before it is synced. */
    public void drain() throws InterruptedException {
        isDraining = true;
        wallet.getLog().transferLeadership(TRANSFER_TIMEOUT);
        Thread.sleep(DRAIN_DELAY);
        receipts.close();
    }

    /** Blocks for a read barrier, because a replica that knows its leader can still be far behind it. */
    private boolean isReady() {
        return isRegistered
                && heapTouch.isDone()
                && !isDraining
                && wallet.getLog().findLeader().isPresent()
                && wallet.requestReadBarrier(READINESS_TIMEOUT)
                        .handle((_, failure) -> failure == null)
                        .join();
    }

    /** Publishes this replica's addresses. Applying that entry also proves that the replica has caught up. */
    private void registerNode(NodeInfo nodeInfo) {
        var _ = wallet.registerNode(nodeInfo, REGISTRATION_TIMEOUT).whenComplete((result, _) -> {
            if (result instanceof CommandResult.Applied) {
                LOG.info("This replica has caught up and is ready");
                isRegistered = true;
            } else {
                boolean isNameInUse = result instanceof CommandResult.Refused refused
                        && refused.reason() == CommandResult.Reason.WRONG_STATE;
                CompletableFuture.delayedExecutor(
                                isNameInUse ? DUPLICATE_NAME_RETRY_MILLIS : REGISTRATION_RETRY_MILLIS,
                                TimeUnit.MILLISECONDS)
                        .execute(() -> registerNode(nodeInfo));
            }
        });
    }
}
