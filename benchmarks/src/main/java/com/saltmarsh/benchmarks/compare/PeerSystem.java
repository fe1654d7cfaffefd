package com.saltmarsh.benchmarks.compare;

import com.saltmarsh.benchmarks.peer.BareServer;
import com.saltmarsh.benchmarks.peer.PeerServer;
import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.load.LoadTarget;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** HAProxy, the peer's bidders and Valkey, with or without a replica. */
final class PeerSystem implements SystemUnderTest {
    private static final int FIELDS_PER_COMMAND = 1000;

    private final ComparisonOptions options;
    private final SystemSpec spec;
    private final int bidderCount;
    private final ProcessGroup processes;
    private final List<Campaign> campaigns;
    private final int proxyPort;
    private final int primaryPort;
    private final int firstBidderPort;

    PeerSystem(
            ComparisonOptions options, SystemSpec spec, ProcessGroup processes, int basePort, List<Campaign> campaigns)
            throws IOException, InterruptedException {
        boolean hasReplica = spec.kind == SystemKind.REPLICATED_PEER;
        this.spec = spec;
        bidderCount = options.getLoopCount(spec);
        this.options = options;
        this.processes = processes;
        this.campaigns = campaigns;
        proxyPort = basePort;
        primaryPort = basePort + 1;
        firstBidderPort = basePort + 3;
        startValkey("valkey", primaryPort);
        if (hasReplica) {
            startValkey("replica", basePort + 2, "--replicaof", BareServer.HOST, Integer.toString(primaryPort));
            processes.waitUntil(
                    "the replica is online",
                    () -> runValkeyClient("INFO replication").contains("state=online"));
        }
        restoreBudgets();
        startBidders(hasReplica);
        if (spec.hasProxy) {
            startHaproxy();
        }
        processes.placement.shortenTimeSlices("haproxy|valkey-server|bidder.*");
        if (spec.isPinned) {
            processes.placement.pinThreads(options.systemCpus, "bidder.*", "haproxy", "valkey-server");
        }
    }

    static LoadTarget createTarget(int firstPort, int portCount) {
        List<String> urls = IntStream.range(firstPort, firstPort + portCount)
                .mapToObj(port -> "http://" + BareServer.HOST + ":" + port)
                .toList();
        return LoadTarget.forUrls(urls, BareServer.BID_TOKEN, List.of(), "");
    }

    @Override
    public LoadTarget getTarget() {
        return spec.hasProxy ? createTarget(proxyPort, 1) : createTarget(firstBidderPort, bidderCount);
    }

    @Override
    public void restoreBudgets() throws IOException, InterruptedException {
        var commands = new StringBuilder();
        for (int campaignIndex = 0; campaignIndex < campaigns.size(); campaignIndex++) {
            if (campaignIndex % FIELDS_PER_COMMAND == 0) {
                commands.append("\nHSET ").append(PeerServer.REMAINING_KEY);
            }
            commands.append(' ')
                    .append(campaignIndex)
                    .append(' ')
                    .append(campaigns.get(campaignIndex).budgetMicros());
        }
        String replies = runValkeyClient(commands + "\nPUBLISH " + PeerServer.RESET_CHANNEL + " all\n");
        if (!replies.matches("[0-9\\s]+")) {
            throw new IOException("Valkey refused the budgets: " + replies);
        }
    }

    private void startValkey(String role, int port, String... extraArguments) throws IOException, InterruptedException {
        // Fails if the port is in use, so that no command reaches somebody else's server.
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        List<String> command = new ArrayList<>(List.of(
                "valkey-server",
                options.root.resolve("benchmarks/conf/valkey.conf").toString(),
                "--port",
                Integer.toString(port),
                "--dir",
                Files.createDirectory(processes.directory.resolve(role)).toString()));
        command.addAll(List.of(extraArguments));
        processes.startProcess(role, command);
        processes.waitForPort(port);
    }

    private void startBidders(boolean hasReplica) throws IOException, InterruptedException {
        String script = Files.readString(options.root.resolve("benchmarks/conf/debit.lua"));
        Path campaignFile = Files.write(
                processes.directory.resolve("campaigns.ndjson"),
                campaigns.stream().map(CampaignJson::format).toList());
        processes.startJvm(
                "bidder",
                PeerServer.class,
                "--campaigns=" + campaignFile,
                "--base-port=" + firstBidderPort,
                "--bidders=" + bidderCount,
                "--valkey-port=" + primaryPort,
                "--valkey-connections="
                        + (hasReplica ? options.replicatedValkeyConnectionCount : options.valkeyConnectionCount),
                "--script-sha=" + runValkeyClient(script, "-x", "SCRIPT", "LOAD"),
                "--fast-parts=" + (spec.kind == SystemKind.FAST_PEER),
                "--wait-for-replica=" + hasReplica);
        processes.waitForPort(firstBidderPort + bidderCount - 1);
    }

    private void startHaproxy() throws IOException, InterruptedException {
        // One CPU remains for Valkey.
        int threadCount = Math.max(1, options.systemCpus.size() - bidderCount - 1);
        var config = new StringBuilder("""
                global
                    nbthread %d
                    fd-hard-limit 100000
                listen bid
                    bind %s:%d
                    mode tcp
                    balance roundrobin
                    timeout connect 5s
                    timeout client 300s
                    timeout server 300s
                """.formatted(threadCount, BareServer.HOST, proxyPort));
        for (int index = 0; index < bidderCount; index++) {
            config.append("    server bidder-%d %s:%d\n".formatted(index, BareServer.HOST, firstBidderPort + index));
        }
        Path configFile = Files.writeString(processes.directory.resolve("haproxy.cfg"), config);
        processes.startProcess("haproxy", List.of("haproxy", "-db", "-f", configFile.toString()));
        processes.waitForPort(proxyPort);
    }

    private String runValkeyClient(String input, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("valkey-cli", "-p", Integer.toString(primaryPort)));
        command.addAll(List.of(arguments));
        return processes.runCommand(command, input);
    }
}
