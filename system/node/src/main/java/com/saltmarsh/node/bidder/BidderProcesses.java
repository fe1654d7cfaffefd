package com.saltmarsh.node.bidder;

import com.saltmarsh.admin.NodeTokens;
import com.saltmarsh.node.NodeContext;
import com.saltmarsh.node.NodeOptions;
import com.saltmarsh.node.ProtocolDriver;
import com.saltmarsh.node.TokenRequester;
import com.saltmarsh.node.WalletDialer;
import com.saltmarsh.process.DataDirectory;
import com.saltmarsh.process.JvmCommand;
import com.saltmarsh.protocol.bidder.CrashReporter;
import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.transport.Address;
import com.saltmarsh.transport.EventLoops;
import com.saltmarsh.transport.Transport;
import io.netty.channel.EventLoop;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs several bidders on one host as child processes, and passes SIGTERM on to them. It restarts none. */
public final class BidderProcesses {
    private static final Logger LOG = LoggerFactory.getLogger(BidderProcesses.class);

    /** How long the remaining bidders wait for a wallet leader to receive the crash report. */
    private static final Duration CRASH_REPORT_TIMEOUT = Duration.ofSeconds(5);

    /** Longer than the default {@code --drain-timeout-ms}. */
    private static final Duration PREVIOUS_BIDDER_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final String CHILD_VARIABLE = "SALTMARSH_CHILD_BIDDER";

    private final NodeOptions options;
    private final List<String> sharedArguments;
    private final List<Process> processes = new ArrayList<>();

    private BidderProcesses(NodeOptions options, List<String> sharedArguments) {
        this.options = options;
        this.sharedArguments = sharedArguments;
    }

    /**
     * Blocks until every bidder has exited, and returns 0 if all exited with status 0.
     *
     * @param sharedArguments the options of each bidder other than its name, data directory and ports
     */
    public static int runBidders(
            NodeOptions options, List<Address> walletAddresses, int count, List<String> sharedArguments)
            throws IOException, InterruptedException {
        var bidders = new BidderProcesses(options, sharedArguments);
        PrivateFiles.createDirectory(options.getDataDirectory());
        bidders.awaitPreviousBidders(count);
        var drainHook = new Thread(bidders::drainAndExit, "drain");
        Runtime.getRuntime().addShutdownHook(drainHook);
        try {
            List<Long> crashedIncarnations = bidders.listCrashedIncarnations(count);
            if (!crashedIncarnations.isEmpty()) {
                bidders.startBidder(0);
                bidders.reportCrashes(walletAddresses, crashedIncarnations);
            }
            for (int index = bidders.processes.size(); index < count; index++) {
                bidders.startBidder(index);
            }
        } catch (IOException exception) {
            Runtime.getRuntime().removeShutdownHook(drainHook);
            bidders.sendSigterm();
            throw exception;
        }
        return bidders.waitForExitStatus();
    }

    /** Makes a child process drain when its parent is killed, which ends its standard input. Does nothing in another process. */
    @SuppressWarnings("SystemExitOutsideMain") // The shutdown hook drains the bidder.
    public static void exitWithParent() {
        if (System.getenv(CHILD_VARIABLE) != null) {
            Thread.ofPlatform().daemon().name("parent-monitor").start(() -> {
                var _ = Uncheck.get(System.in::readAllBytes);
                LOG.warn("The parent process has exited");
                System.exit(1);
            });
        }
    }

    /** The bidders of a killed parent may still be draining. A bidder that finds its directory locked exits for good. */
    private void awaitPreviousBidders(int count) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + PREVIOUS_BIDDER_TIMEOUT.toNanos();
        for (int index = 0; index < count; index++) {
            Path directory = options.getDataDirectory().resolve(formatName(index));
            OptionalLong pid = DataDirectory.findRunningPid(directory);
            if (pid.isPresent()) {
                LOG.info("Waiting for the exit of pid={}, which uses directory={}", pid.getAsLong(), directory);
            }
            for (; pid.isPresent(); pid = DataDirectory.findRunningPid(directory)) {
                if (System.nanoTime() - deadlineNanos >= 0) {
                    throw new IOException("data directory %s is in use by the process with pid=%d"
                            .formatted(directory, pid.getAsLong()));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private List<Long> listCrashedIncarnations(int count) {
        return IntStream.range(0, count)
                .mapToObj(
                        index -> new IncarnationFile(options.getDataDirectory().resolve(formatName(index))))
                .flatMap(file -> file.findCrashedIncarnation().stream().boxed())
                .toList();
    }

    /**
     * Precedes the start of all bidders but one, which saturates the host for many seconds. If their gateways crashed too, spend
     * reports are stale until the wallet knows. See journal/failover.md.
     */
    private void reportCrashes(List<Address> walletAddresses, List<Long> incarnations)
            throws IOException, InterruptedException {
        EventLoop loop = EventLoops.createLoop("crash-report");
        var transport = new Transport(loop, ClusterTls.load(options.getSecretsDirectory()));
        var context = new NodeContext(
                loop,
                transport,
                walletAddresses,
                new PrometheusRegistry(),
                (_, _) -> {},
                new TokenRequester(loop, new NodeTokens()));
        var reporter = new CrashReporter(incarnations);
        var driver = new ProtocolDriver(loop, reporter);
        try (var dialer = WalletDialer.create(context, driver)) {
            dialer.startDialing();
            driver.waitUntil(reporter::hasReported, CRASH_REPORT_TIMEOUT, "a wallet leader answered");
            LOG.info("Reported crashedBidderCount={} to the wallet", incarnations.size());
        } catch (TimeoutException exception) {
            LOG.warn("Cannot report crashedBidderCount={}: {}", incarnations.size(), exception.getMessage());
        }
        driver.stopPolling();
    }

    private String formatName(int index) {
        return options.getName() + "-" + index;
    }

    private synchronized void startBidder(int index) throws IOException {
        String name = formatName(index);
        Path logFile = options.getDataDirectory().resolve(name + ".log");
        List<String> command = new ArrayList<>(JvmCommand.createCommand("bidder"));
        command.add("--name=" + name);
        command.add("--data-dir=" + options.getDataDirectory().resolve(name));
        command.add("--http-port=" + (options.getHttpPort() + index));
        int firstPeerPort = options.getBidderListenAddress().port();
        if (firstPeerPort != 0) {
            command.add("--peer-port=" + (firstPeerPort + index));
        }
        command.addAll(sharedArguments);
        var builder = new ProcessBuilder(command);
        builder.environment().put(CHILD_VARIABLE, name);
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .start();
        processes.add(process);
        LOG.info("Started name={} pid={} log={}", name, process.pid(), logFile);
        process.onExit()
                .thenRun(() ->
                        LOG.info("Bidder name={} exited with status={}, log={}", name, process.exitValue(), logFile));
    }

    /** Keeps the lock until the process ends, so that no further bidder starts. */
    private synchronized void drainAndExit() {
        sendSigterm();
        Runtime.getRuntime().halt(waitForExitStatus());
    }

    /** {@link Process#destroy} would also close a bidder's standard input, which signals the parent's exit. */
    private void sendSigterm() {
        processes.forEach(process -> process.toHandle().destroy());
    }

    private int waitForExitStatus() {
        processes.forEach(process -> process.onExit().join());
        return processes.stream().allMatch(process -> process.exitValue() == 0) ? 0 : 1;
    }
}
