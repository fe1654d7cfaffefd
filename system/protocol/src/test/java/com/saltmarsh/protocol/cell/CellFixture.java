package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.RecordingConnection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Offer;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** The funding components of a cell with two campaigns, one stream and no slices. */
abstract class CellFixture {
    static final long PRICE = 1000;
    static final int WINNER = 0;
    static final int RUNNER_UP = 1;
    static final long DEADLINE_NANOS = 10_000_000;

    final ManualClock clock = new ManualClock();
    final Ticker ticker = new Ticker(clock);
    final CellWallet wallet = new CellWallet(ticker, canAwaitRecall());
    final SupersededEntries supersededEntries = new SupersededEntries(ticker);
    final CandidateSelector selector = new CandidateSelector(wallet, supersededEntries);
    final UnusedGrants unusedGrants = new UnusedGrants(wallet);
    final RecordingConnection leader = new RecordingConnection();
    final GrantLimiter limiter = new GrantLimiter(clock, DEADLINE_NANOS);
    final List<String> logRecords = new ArrayList<>();
    final WalletLink link = new WalletLink();
    final GrantRoute route = new GrantRoute(link, Map.of(), new Catalog());
    CellConfig config;
    long logPosition;
    LeaseLog log;
    SpendReporter reporter;
    BidderStream stream;
    OfferFunder funder;
    GrantRequester grants;
    long nextSequence;
    int requestedCount;

    @BeforeEach
    void createCell() {
        for (int index : List.of(WINNER, RUNNER_UP)) {
            wallet.putCampaign(new CatalogEntry(
                    index,
                    1,
                    new CampaignDefinition("c" + index, PRICE, PRICE, Long.MAX_VALUE, new byte[0], new byte[0])));
        }

        link.tryFollow(leader, new LeaderAnnouncement(1, 0, 0));
        var recordingLog = (ReceiptLog) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReceiptLog.class},
                (_, method, arguments) -> recordLogCall(method.getName(), arguments));
        log = new LeaseLog(1, recordingLog, ticker, new LedgerClock(clock));
        var terms = new LeaseTerms(
                new NodeInfo(NodeInfo.Role.GATEWAY, "gateway", 1, "host", "", "", ""),
                LeaseTerms.Durability.LOCAL,
                LeaseTerms.GrantMode.MEMORY);
        config = new CellConfig(terms, Duration.ofNanos(DEADLINE_NANOS), Timeouts.DEFAULT);
        reporter = new SpendReporter(
                1,
                config,
                clock,
                link,
                route,
                wallet,
                unusedGrants,
                limiter,
                log,
                List.of(),
                new WitnessTable(new ArrayList<>(), terms, config.deadline().toNanos(), log, clock, ticker, _ -> {}));
        stream = new BidderStream(1, log, WitnessPolicy.NONE, GatewayTuning.create(DEADLINE_NANOS));
        wallet.addBidder(stream.slices);
        funder = new OfferFunder(wallet, selector, unusedGrants, reporter, ticker);
        grants = new GrantRequester(1, funder, selector, limiter, link, route, clock, config);
    }

    boolean canAwaitRecall() {
        return false;
    }

    Offer createOffer() {
        return new Offer(
                nextSequence++,
                "1",
                false,
                requestedCount,
                List.of(new Candidate(WINNER, 1, 0, PRICE, ""), new Candidate(RUNNER_UP, 1, 0, PRICE, "")));
    }

    static GrantReply createGrantReply(long sequence, int campaignIndex) {
        return new GrantReply(1, List.of(new Grant(1, sequence, campaignIndex, PRICE)), List.of());
    }

    private long recordLogCall(String methodName, Object[] arguments) {
        if (methodName.equals("appendReceipt")) {
            logRecords.add("receipt " + ((Receipt) arguments[0]).campaignIndex());
        } else if (methodName.equals("appendOutcome")) {
            logRecords.add((boolean) arguments[2] ? "sent" : "void");
        }
        return ++logPosition;
    }
}
