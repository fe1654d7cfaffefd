package com.saltmarsh.benchmarks.peer;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.CampaignJson;
import com.saltmarsh.openrtb.CreativeTemplate;
import com.saltmarsh.os.FileDescriptors;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The peer's bidders. They share one JVM, and each has its own event loop, port, index and counter connections. */
@Command(name = "peer-server")
public final class PeerServer implements Callable<Integer> {
    /** The Valkey hash from campaign index to remaining micros. */
    public static final String REMAINING_KEY = "remaining";

    /** The Valkey channel that announces restored budgets. */
    public static final String RESET_CHANNEL = "reset";

    @Option(names = "--campaigns", required = true)
    private Path campaignFile;

    @Option(names = "--base-port", required = true)
    private int basePort;

    @Option(names = "--bidders", required = true)
    private int bidderCount;

    @Option(names = "--valkey-port", required = true)
    private int valkeyPort;

    @Option(names = "--valkey-connections", required = true)
    private int connectionCount;

    @Option(names = "--script-sha", required = true)
    private String scriptSha;

    @Option(names = "--wait-for-replica", arity = "1")
    private boolean waitsForReplica;

    @Option(names = "--fast-parts", arity = "1")
    private boolean usesFastParts;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PeerServer()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Campaign> campaigns = Files.readAllLines(campaignFile).parallelStream()
                .map(CampaignJson::parse)
                .toList();
        CreativeTemplate[][] templates =
                campaigns.stream().map(PeerServer::createTemplates).toArray(CreativeTemplate[][]::new);
        FileDescriptors.growTable();
        for (int bidderIndex = 0; bidderIndex < bidderCount; bidderIndex++) {
            EventLoop loop = EventLoops.createLoop("bidder");
            var counter = new CounterClient(loop, valkeyPort, connectionCount, scriptSha, waitsForReplica);
            var bidder = new PeerBidder(bidderIndex, campaigns, templates, counter, usesFastParts);
            var subscription = new ValkeyConnection(loop, valkeyPort, _ -> bidder.resetBalances());
            subscription.writeCommand(List.of("SUBSCRIBE", RESET_CHANNEL));
            subscription.flushCommands();
            BareServer.listenForBids(loop, basePort + bidderIndex, usesFastParts, bidder);
        }
        Thread.currentThread().join();
        return 0;
    }

    private static CreativeTemplate[] createTemplates(Campaign campaign) {
        return IntStream.range(0, campaign.creatives().size())
                .mapToObj(index -> CreativeTemplate.of(campaign, index))
                .toArray(CreativeTemplate[]::new);
    }
}
