package com.saltmarsh.node.bidder;

import com.saltmarsh.node.JvmCommand;
import com.saltmarsh.node.NodeOptions;
import com.saltmarsh.security.PrivateFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs several bidders on one host as child processes, and passes SIGTERM on to them. It restarts none. */
public final class BidderProcesses {
    private static final Logger LOG = LoggerFactory.getLogger(BidderProcesses.class);

    private final List<Process> processes = new ArrayList<>();

    private BidderProcesses() {}

    /**
     * Blocks until every bidder has exited, and returns 0 if all exited with status 0.
     *
     * @param sharedArguments the options of each bidder other than its name, data directory and HTTP port
     */
    public static int runBidders(NodeOptions options, int count, List<String> sharedArguments) throws IOException {
        var bidders = new BidderProcesses();
        PrivateFiles.createDirectory(options.getDataDirectory());
        var drainHook = new Thread(bidders::drainAndExit, "drain");
        Runtime.getRuntime().addShutdownHook(drainHook);
        try {
            for (int index = 0; index < count; index++) {
                bidders.startBidder(options, index, sharedArguments);
            }
        } catch (IOException exception) {
            Runtime.getRuntime().removeShutdownHook(drainHook);
            bidders.processes.forEach(Process::destroy);
            throw exception;
        }
        return bidders.waitForExitStatus();
    }

    private synchronized void startBidder(NodeOptions options, int index, List<String> sharedArguments)
            throws IOException {
        String name = options.getName() + "-" + index;
        Path logFile = options.getDataDirectory().resolve(name + ".log");
        List<String> command = new ArrayList<>(JvmCommand.createCommand("bidder"));
        command.add("--name=" + name);
        command.add("--data-dir=" + options.getDataDirectory().resolve(name));
        command.add("--http-port=" + (options.getHttpPort() + index));
        command.addAll(sharedArguments);
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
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
        processes.forEach(Process::destroy);
        Runtime.getRuntime().halt(waitForExitStatus());
    }

    private int waitForExitStatus() {
        processes.forEach(process -> process.onExit().join());
        return processes.stream().allMatch(process -> process.exitValue() == 0) ? 0 : 1;
    }
}
