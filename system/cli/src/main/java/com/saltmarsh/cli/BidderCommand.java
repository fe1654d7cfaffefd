package com.saltmarsh.cli;

import com.saltmarsh.http.HealthEndpoints;
import com.saltmarsh.http.HttpServer;
import com.saltmarsh.http.Router;
import com.saltmarsh.node.NativeLibraries;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.NodeOptions;
import com.saltmarsh.node.NodeProcess;
import com.saltmarsh.node.TimeoutOptions;
import com.saltmarsh.node.bidder.BidderNode;
import com.saltmarsh.node.bidder.BidderProcesses;
import com.saltmarsh.node.bidder.HeapCompactor;
import com.saltmarsh.node.bidder.HeapToucher;
import com.saltmarsh.node.bidder.IncarnationFile;
import com.saltmarsh.node.bidder.PricerJar;
import com.saltmarsh.node.warmup.WarmUp;
import com.saltmarsh.os.CompilerPriority;
import com.saltmarsh.process.UsageException;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code saltmarsh bidder}. */
@Command(
        name = "bidder",
        description = "Run one or more bidders in the foreground. SIGTERM drains them.",
        footer = {
            "",
            "Example, eight bidders on the HTTP ports 7500 to 7507:",
            "  saltmarsh bidder --count 8 --name host1 --data-dir /var/lib/saltmarsh \\",
            "    --secrets-dir /etc/saltmarsh --http-port 7500 --wallets 127.0.0.1:7401"
        })
final class BidderCommand implements NodeStartCommand {
    private static final int MAX_COUNT = 1000;
    private static final Set<String> UNSHARED_OPTIONS =
            Set.of("--count", "--name", "--data-dir", "--http-port", "--peer-port");

    @Spec
    private CommandSpec spec;

    @Mixin
    private NodeOptions nodeOptions;

    @Mixin
    private CellMemberOptions memberOptions;

    @Mixin
    private TimeoutOptions timeoutOptions;

    @Option(
            names = "--count",
            paramLabel = "N",
            description =
                    "Start N processes. Number i, from 0, gets the name NAME-i, the directory DIR/NAME-i, the log DIR/NAME-i.log and --http-port and --peer-port plus i.")
    private @Nullable Integer count;

    @Option(
            names = "--pricer",
            paramLabel = "JAR",
            description =
                    "Load this pricing model. It sets the prices once `saltmarsh wallet set-pricer` has selected it.")
    private @Nullable Path pricerPath;

    @Override
    public void validateOptions() throws IOException {
        nodeOptions.validateWithCertificate();
        var _ = timeoutOptions.toTimeouts();
        var _ = memberOptions.getWarmUpLimit(Duration.ZERO);
        var _ = memberOptions.getDrainTimeout();
        validateCount();
        var _ = openPricerJar();
    }

    private @Nullable PricerJar openPricerJar() throws IOException {
        return pricerPath == null ? null : PricerJar.open(pricerPath);
    }

    private void validateCount() {
        if (count != null && (count < 1 || count > MAX_COUNT)) {
            throw new UsageException("--count=%d must be from 1 to %d".formatted(count, MAX_COUNT));
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Timeouts timeouts = timeoutOptions.toTimeouts();
        Duration warmUpLimit = memberOptions.getWarmUpLimit(Duration.ofMillis(pricerPath == null ? 500 : 7_000));
        Duration drainTimeout = memberOptions.getDrainTimeout();
        PricerJar pricerJar = openPricerJar();
        if (count != null) {
            return runProcesses(count);
        }
        HeapToucher.startTouching();
        NativeLibraries.startLoading();
        var warmUp = new WarmUp(warmUpLimit);
        CompilerPriority.lowerPriority();
        NodeProcess process = NodeProcess.start(nodeOptions, /* offersHttp2= */ false);
        NodeContext context = NodeContext.create(process, "bidder", memberOptions.getWalletAddresses());
        var bidder = new BidderNode(
                context,
                nodeOptions.getBidderListenAddress(),
                port -> nodeOptions.createIdentity(Role.BIDDER, port),
                timeouts,
                pricerJar);
        var incarnationFile = new IncarnationFile(nodeOptions.getDataDirectory());
        boolean hasCrashed = incarnationFile.exists();
        incarnationFile.writeIncarnation(bidder.getIncarnation());
        var router = new Router();
        new HealthEndpoints(process.getRegistry(), bidder::isReady)
                .addRoutes(router, process.getTokens(), context.tokenRequester()::confirmTokens);
        HttpServer.start(EventLoops.createLoop("http"), process.getHttpBinding(), router, process.getTokens());
        bidder.setWarmingUp(true);
        process.drainOnSigterm(() -> {
            bidder.drain(drainTimeout);
            incarnationFile.deleteFile();
        });
        BidderProcesses.exitWithParent();
        bidder.joinCluster();

        // After a restart of everything, the replicas need the CPUs to elect the leader that sends the notice.
        warmUp.warmBidder(
                context, pricerJar, () -> bidder.hasOutageNotice() || (hasCrashed && !bidder.hasFollowedLeader()));

        HeapCompactor.startChecks(bidder::isReady, bidder::estimateIndexBytes);
        bidder.setWarmingUp(false);
        if (pricerJar == null) {
            // Such a bidder is mostly a witness, so it may get its first auctions much later, and all at once.
            warmUp.startWarmingAuctions(() -> false);
        }

        process.finishStart();
        process.awaitExit();
        return 0;
    }

    private int runProcesses(int processCount) throws IOException, InterruptedException {
        validateCount();
        nodeOptions.validate();
        List<String> sharedArguments = spec.commandLine().getParseResult().matchedOptionsSet().stream()
                .filter(option -> !UNSHARED_OPTIONS.contains(option.longestName()))
                .flatMap(option -> option.arity().max() == 0
                        ? Stream.of(option.longestName())
                        : option.originalStringValues().stream().map(value -> option.longestName() + "=" + value))
                .toList();
        return BidderProcesses.runBidders(
                nodeOptions, memberOptions.getWalletAddresses(), processCount, sharedArguments);
    }
}
