package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Creative;
import com.saltmarsh.campaign.Targeting;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.IndexMatcher;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.cell.Cell;
import com.saltmarsh.protocol.cell.CellConfig;
import com.saltmarsh.protocol.cell.ReceiptLog;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandCodec;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.wallet.WalletReplica;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** One wallet replica, one gateway and one bidder, which exchange messages through a queue. */
final class InMemoryCluster implements Caller, ReceiptLog {
    private static final int MAX_ENCODED_BYTES = 4 << 20;
    private static final long TERM = 2;

    final List<String> answers = new ArrayList<>();
    final List<Event> events = new ArrayList<>();
    WalletReplica wallet;
    Cell cell;
    Bidder bidder;
    /** The content of the log of the gateway's earlier lease. */
    LogReport earlierLog;

    long gatewayClockOffsetMillis;
    boolean isDiskStalled;
    Duration deadline = Duration.ofMillis(100);
    final List<Receipt> loggedReceipts = new ArrayList<>();

    final ManualClock clock = new ManualClock();
    private final Clock gatewayClock = new Clock() {
        @Override
        public long getNanos() {
            return clock.getNanos();
        }

        @Override
        public long getEpochMillis() {
            return clock.getEpochMillis() + gatewayClockOffsetMillis;
        }
    };
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final EventListener listener = (event, _) -> events.add(event);
    private long lastIndex;
    private long lastIncarnation;
    private long logLeaseId;
    private long logPosition;

    private final class Endpoint implements Connection {
        private final ProtocolNode peerNode;
        private Endpoint peer;

        Endpoint(ProtocolNode peerNode) {
            this.peerNode = peerNode;
        }

        @Override
        public void send(Message message) {
            assertThat(MessageCodec.INSTANCE.encode(message).length).isLessThan(MAX_ENCODED_BYTES);
            if (!(message instanceof Message.ReplicaList)) {
                tasks.add(() -> peerNode.onMessage(peer, message));
            }
        }

        @Override
        public void close() {}
    }

    void startWallet(LedgerSnapshot snapshot) {
        wallet = new WalletReplica(
                Timeouts.DEFAULT, clock, (_, command) -> tasks.add(() -> applyCommand(command)), listener);
        wallet.restoreSnapshot(snapshot);
    }

    void electWallet() {
        wallet.onLeaderStart(TERM);
    }

    void startGateway() {
        cell = new Cell(
                new CellConfig(createLeaseTerms(), deadline, Timeouts.DEFAULT),
                gatewayClock,
                this,
                listener,
                /* embeddedMatcher= */ null);
        connectGateway();
    }

    void connectGateway() {
        wallet.onConnected(connectNodes(cell, wallet).peer);
    }

    void startBidder() {
        bidder = new Bidder(
                createNode(NodeInfo.Role.BIDDER, "bidder"),
                Timeouts.DEFAULT,
                clock,
                new IndexMatcher(1),
                _ -> connectNodes(bidder, cell),
                listener);
        connectBidder();
    }

    void connectBidder() {
        wallet.onConnected(connectNodes(bidder, wallet).peer);
    }

    LeaseTerms createLeaseTerms() {
        return new LeaseTerms(
                createNode(NodeInfo.Role.GATEWAY, "gateway"), LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.MEMORY);
    }

    NodeInfo createNode(NodeInfo.Role role, String name) {
        return new NodeInfo(role, name, ++lastIncarnation, name, "", name, "");
    }

    CommandResult applyCommand(Command command) {
        assertThat(CommandCodec.INSTANCE.encode(command).length).isLessThan(MAX_ENCODED_BYTES);
        return wallet.applyCommand(++lastIndex, TERM, command);
    }

    /** Creates a campaign that targets the domain {@code id}.example. */
    void putCampaign(String id, long priceMicros, long budgetMicros) {
        var targeting = new Targeting(List.of(), List.of(), List.of(id + ".example"), List.of(), List.of());
        putCampaign(id, priceMicros, priceMicros, budgetMicros, targeting);
    }

    void putCampaign(String id, long priceMicros, long maxPriceMicros, long budgetMicros, Targeting targeting) {
        var creative = new Creative("banner", Creative.Format.BANNER, 300, 250, 0, "", "x", "", List.of());
        var campaign = new Campaign(
                id,
                id,
                Campaign.Status.ACTIVE,
                budgetMicros,
                priceMicros,
                maxPriceMicros,
                null,
                null,
                targeting,
                List.of(creative));
        applyCommand(
                new PutCampaigns(0, 0, List.of(CampaignChange.of(campaign, CampaignChange.ANY_VERSION)), "test", 0));
    }

    /** Returns the answer to a request from the domain of the campaign {@code id}. */
    String sendRequest(String id) {
        return sendBody(formatBody(id));
    }

    String sendBody(String body) {
        startBody(body);
        runMillis(200);
        return answers.removeLast();
    }

    void startRequest(String id) {
        startBody(formatBody(id));
    }

    private static String formatBody(String id) {
        return """
                {"id":"r","site":{"domain":"%s.example"},"imp":[{"id":"1","banner":{"w":300,"h":250}}]}""".formatted(id);
    }

    private void startBody(String body) {
        cell.onRequest(body.getBytes(StandardCharsets.UTF_8), clock.getNanos(), this);
    }

    void runMillis(int millis) {
        for (int step = 0; step < millis; step++) {
            clock.advanceTime(Duration.ofMillis(1));
            wallet.poll();
            cell.poll();
            if (bidder != null) {
                bidder.poll();
            }
            while (!tasks.isEmpty()) {
                runNextTask();
            }
        }
    }

    void runNextTask() {
        tasks.remove().run();
    }

    private Endpoint connectNodes(ProtocolNode client, ProtocolNode server) {
        var endpoint = new Endpoint(server);
        endpoint.peer = new Endpoint(client);
        endpoint.peer.peer = endpoint;
        return endpoint;
    }

    @Override
    public void sendBids(String requestId, List<Bid> bids) {
        answers.add("%s at %d"
                .formatted(
                        bids.getFirst().campaign().definition().id(),
                        bids.getFirst().receipt().priceMicros()));
    }

    @Override
    public void sendNoBid(NoBidReason reason) {
        answers.add(reason.getHeaderValue());
    }

    @Override
    public void sendRejection(String error) {
        answers.add(error);
    }

    @Override
    public void openLog(long leaseId) {
        logLeaseId = leaseId;
        logPosition = 1;
    }

    @Override
    public long appendReceipt(Receipt receipt) {
        loggedReceipts.add(receipt);
        return ++logPosition;
    }

    @Override
    public long appendOutcome(long streamId, long sequence, boolean sent) {
        return ++logPosition;
    }

    @Override
    public void requestSync() {
        if (isDiskStalled) {
            return;
        }
        tasks.add(() -> {
            cell.onLogBackedUp(logLeaseId, logPosition);
            cell.onLogSynced(logLeaseId, logPosition);
        });
    }

    @Override
    public void closeLog() {}

    @Override
    public void assignBackups(NodeInfo gateway, List<NodeInfo> stores, int hostCount) {}

    @Override
    public void setBackupFloor(CopyFloor floor) {}

    @Override
    public void readLog(LogRequest request) {
        tasks.add(() -> cell.onLogRead(earlierLog));
    }
}
