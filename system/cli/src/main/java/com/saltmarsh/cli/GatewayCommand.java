package com.saltmarsh.cli;

import com.saltmarsh.admin.GatewayStatusService;
import com.saltmarsh.admin.TokenCopy;
import com.saltmarsh.admin.TokenService;
import com.saltmarsh.node.NativeLibraries;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.NodeOptions;
import com.saltmarsh.node.NodeProcess;
import com.saltmarsh.node.StreamConnection;
import com.saltmarsh.node.TimeoutOptions;
import com.saltmarsh.node.WitnessOptions;
import com.saltmarsh.node.bidder.IncarnationFile;
import com.saltmarsh.node.gateway.CellNode;
import com.saltmarsh.node.gateway.GatewayNode;
import com.saltmarsh.node.warmup.WarmUp;
import com.saltmarsh.os.FileDescriptors;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.cell.CellConfig;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.receipt.ReceiptNode;
import com.saltmarsh.receipt.archive.ArchiveConfig;
import com.saltmarsh.transport.ServerIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code saltmarsh gateway}. */
@Command(
        name = "gateway",
        description = "Run a gateway in the foreground. SIGTERM drains it.",
        footer = {
            "",
            "Example:",
            "  saltmarsh gateway --name gateway-0 --data-dir /var/lib/saltmarsh/gateway-0 \\",
            "    --secrets-dir /etc/saltmarsh --http-port 7410 --wallets 127.0.0.1:7401"
        })
final class GatewayCommand implements NodeStartCommand {
    @Mixin
    private NodeOptions nodeOptions;

    @Mixin
    private CellMemberOptions memberOptions;

    @Mixin
    private TimeoutOptions timeoutOptions;

    @Mixin
    private WitnessOptions witnessOptions;

    @Mixin
    private ArchiveOptions archiveOptions;

    @Option(
            names = "--deadline-ms",
            paramLabel = "MS",
            defaultValue = "10",
            description = "The longest time from a request's arrival to its answer. Default: ${DEFAULT-VALUE}.")
    private long deadlineMillis;

    @Option(
            names = "--receipt-durability",
            paramLabel = "local|quorum",
            defaultValue = "local",
            description =
                    "Record each bid on this gateway's disk, or also on a wallet quorum, before sending it. Default: ${DEFAULT-VALUE}.")
    private Durability durability;

    @Option(
            names = "--grant-mode",
            paramLabel = "committed|memory",
            defaultValue = "memory",
            description =
                    "Whether the wallet answers an on-demand grant after or before its commit. Default: ${DEFAULT-VALUE}.")
    private GrantMode grantMode;

    @Option(
            names = "--embedded-bidder",
            arity = "1",
            paramLabel = "true|false",
            defaultValue = "true",
            description =
                    "Run auctions in this process while its cell has bidders on --witnesses + 1 other hosts. With false, standalone bidders run all of them. Default: ${DEFAULT-VALUE}.")
    private boolean embedsBidder;

    @Option(
            names = "--drain-grace-ms",
            paramLabel = "MS",
            defaultValue = "500",
            description =
                    "How long a drain keeps bidding after /readyz fails, so that a load balancer can react. Default: ${DEFAULT-VALUE}.")
    private long drainGraceMillis;

    @Override
    public void validateOptions() throws IOException {
        nodeOptions.validateWithCertificate();
        var _ = timeoutOptions.toTimeouts();
        var _ = memberOptions.getWarmUpLimit(Duration.ZERO);
        var _ = memberOptions.getDrainTimeout();
        var _ = archiveOptions.createConfig();
        var _ = createCellConfig();
        var _ = getDrainGrace();
    }

    private CellConfig createCellConfig() {
        return new CellConfig(
                new LeaseTerms(
                        nodeOptions.createIdentity(Role.GATEWAY), durability, grantMode, witnessOptions.toPolicy()),
                CellMemberOptions.toDuration("--deadline-ms", deadlineMillis, 1),
                timeoutOptions.toTimeouts());
    }

    private Duration getDrainGrace() {
        return CellMemberOptions.toDuration("--drain-grace-ms", drainGraceMillis, 0);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var config = createCellConfig();
        Duration drainGrace = getDrainGrace();
        Duration warmUpLimit = memberOptions.getWarmUpLimit(Duration.ofSeconds(3));
        Duration drainTimeout = memberOptions.getDrainTimeout();
        NativeLibraries.startLoading();
        var warmUp = new WarmUp(warmUpLimit);
        FileDescriptors.growTable();
        ArchiveConfig archive = archiveOptions.createConfig();
        NodeProcess process = NodeProcess.start(nodeOptions, /* offersHttp2= */ true);
        NodeContext context = NodeContext.create(process, "gateway", memberOptions.getWalletAddresses());

        ReceiptNode receipts =
                ReceiptNode.open(nodeOptions.getDataDirectory(), archive, process.getTls(), process.getRegistry());
        var cell = new CellNode(
                context,
                config,
                receipts::startLog,
                embedsBidder ? new IndexMatcher(config.terms().gateway().incarnation()) : null);
        var tokenCopy = TokenCopy.open(nodeOptions.getDataDirectory(), process.getNodeTokens());
        tokenCopy.startWriting();
        context.tokenRequester().startRenewing();
        var tokenService = new TokenService(tokenCopy::flushTokens);
        var statusService = new GatewayStatusService(process.getRegistry());
        var serverIdentity = new ServerIdentity(
                nodeOptions.getName(), config.terms().gateway().peerAddress());
        context.transport()
                .listen(
                        nodeOptions.getPeerListenAddress(),
                        _ -> serverIdentity,
                        Map.of(
                                StreamConnection.SERVICE,
                                cell::createStreamListener,
                                ReceiptNode.SERVICE,
                                receipts::createListener,
                                TokenService.SERVICE,
                                () -> tokenService,
                                GatewayStatusService.SERVICE,
                                () -> statusService));
        var incarnationFile = new IncarnationFile(nodeOptions.getDataDirectory());
        boolean hasCrashed = incarnationFile.exists();
        incarnationFile.writeIncarnation(config.terms().gateway().incarnation());
        cell.setWarmingUp(true);
        var gateway = new GatewayNode(
                context, cell, process.getWorkerLoops(context.loop()), process.getHttpBinding(), process.getTokens());
        process.drainOnSigterm(() -> {
            try (receipts) {
                gateway.drain(drainGrace, drainTimeout);
            }
            incarnationFile.deleteFile();
        });
        cell.joinCluster();
        // After a restart of everything, the replicas need the CPUs to elect the leader that sends the notice.
        warmUp.warmGateway(
                context,
                process,
                durability,
                embedsBidder,
                () -> cell.hasOutageNotice() || (hasCrashed && !cell.hasLease()));
        process.finishStart();
        receipts.awaitAdmission(config.terms().gateway());
        cell.setWarmingUp(false);
        gateway.startMonitoringDeadlines(nodeOptions.getDataDirectory());
        process.awaitExit();
        return 0;
    }
}
