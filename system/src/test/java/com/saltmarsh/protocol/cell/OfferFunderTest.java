package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.RecordingConnection;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.Message.LeaderAnnouncement;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Candidate;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.Offer;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OfferFunderTest {
    private static final long PRICE = 1000;
    private static final int WINNER = 0;
    private static final int RUNNER_UP = 1;
    private static final long DEADLINE_NANOS = 10_000_000;

    private final ManualClock clock = new ManualClock();
    private final Ticker ticker = new Ticker(clock);
    private final CellWallet wallet = new CellWallet(ticker);
    private final UnusedGrants unusedGrants = new UnusedGrants(wallet);
    private final RecordingConnection leader = new RecordingConnection();
    private final GrantThrottle throttle = new GrantThrottle(ticker, clock);
    private BidderStream stream;
    private OfferFunder funder;
    private long nextSequence;

    @BeforeEach
    void createCell() {
        for (int index : List.of(WINNER, RUNNER_UP)) {
            wallet.putCampaign(new CatalogEntry(
                    index,
                    1,
                    new CampaignDefinition("c" + index, PRICE, PRICE, Long.MAX_VALUE, new byte[0], new byte[0])));
        }
        var link = new WalletLink();
        link.tryFollow(leader, new LeaderAnnouncement(1, 0));
        var discardingLog = (ReceiptLog)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ReceiptLog.class}, (_, _, _) -> 0L);
        var log = new LeaseLog(1, discardingLog, ticker);
        var terms = new LeaseTerms(
                new NodeInfo(NodeInfo.Role.GATEWAY, "gateway", 1, "host", "", "", ""),
                LeaseTerms.Durability.LOCAL,
                LeaseTerms.GrantMode.MEMORY);
        var config = new CellConfig(terms, Duration.ofNanos(DEADLINE_NANOS), Timeouts.DEFAULT);
        var planner = new AdvancePlanner(wallet, throttle, clock);
        var reporter = new SpendReporter(1, config, clock, link, wallet, unusedGrants, planner, log, List.of());
        stream = new BidderStream(1, log);
        wallet.addBidder(stream.slices);
        funder = new OfferFunder(
                1, wallet, unusedGrants, throttle, planner, reporter, link, ticker, clock, DEADLINE_NANOS);
    }

    @Test
    void fundsOneOtherOfferWithTheGrantOfAVoidOffer() {
        PendingOffer first = receiveOffer();
        receiveGrant(first, WINNER);
        funder.voidOffer(first);

        assertThat(receiveOffer().funding.source()).isEqualTo(FundingSource.ON_DEMAND);
        assertThat(receiveOffer().funding).isNull();
        assertThat(unusedGrants.cancelGrants()).containsExactly(Grant.createCancellation(1, 0, WINNER));
    }

    @Test
    void usesNoGrantAfterItsCancellation() {
        PendingOffer first = receiveOffer();
        funder.voidOffer(first);
        receiveGrant(first, WINNER);

        assertThat(unusedGrants.cancelGrants()).hasSize(1);
        assertThat(receiveOffer().funding).isNull();
    }

    @Test
    void prefersTheWinnersUnusedGrantToAGrantOfTheRunnerUp() {
        PendingOffer first = receiveOffer();
        PendingOffer second = receiveOffer();
        receiveGrant(first, WINNER);
        funder.voidOffer(first);

        receiveGrant(second, RUNNER_UP);

        assertThat(second.funding.account().campaignIndex).isEqualTo(WINNER);
        assertThat(unusedGrants.cancelGrants()).hasSize(2);
    }

    @Test
    void givesNoUnusedGrantToAnOfferWhoseRequestIsUnanswered() {
        PendingOffer first = receiveOffer();
        PendingOffer second = receiveOffer();
        receiveGrant(first, WINNER);
        funder.voidOffer(first);
        wallet.creditAccount(wallet.getAccount(WINNER), PRICE);

        funder.fundOverdueOffers(clock.getNanos() + DEADLINE_NANOS, _ -> {});

        assertThat(second.funding.source()).isEqualTo(FundingSource.CELL);
    }

    @Test
    void requestsAGrantForAnOverdueOfferThatNoSliceCanFund() {
        addOffer();
        funder.fundOverdueOffers(clock.getNanos() + DEADLINE_NANOS, _ -> {});

        funder.sendBatchIfDue(clock.getNanos());

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
    }

    @Test
    void keepsAThinSliceForAnOverdueOfferWhileManyOffersNeedGrants() {
        receiveGrantBurst();
        wallet.creditAccount(wallet.getAccount(WINNER), PRICE);

        PendingOffer timely = receiveOffer();
        receiveGrant(timely, WINNER);
        PendingOffer overdue = receiveOffer();
        funder.fundOverdueOffers(clock.getNanos() + DEADLINE_NANOS, _ -> {});

        assertThat(timely.funding.source()).isEqualTo(FundingSource.ON_DEMAND);
        assertThat(overdue.funding.source()).isEqualTo(FundingSource.CELL);
        assertThat(overdue.funding.account().campaignIndex).isEqualTo(WINNER);
        assertThat(stream.slices.sliceChanges.isEmpty()).isTrue();
    }

    @Test
    void prefersTheWinnersReservedSliceToAGrantOfTheRunnerUp() {
        receiveGrantBurst();
        wallet.creditAccount(wallet.getAccount(WINNER), PRICE);

        PendingOffer pending = receiveOffer();
        receiveGrant(pending, RUNNER_UP);

        assertThat(pending.funding.account().campaignIndex).isEqualTo(WINNER);
        assertThat(unusedGrants.cancelGrants())
                .containsExactly(Grant.createCancellation(1, pending.offer.sequence(), RUNNER_UP));
    }

    @Test
    void spendsASliceAgainOnceOnlyTheReserveCausesGrants() {
        receiveGrantBurst();
        wallet.getAccount(WINNER).limitMicros = 30 * PRICE;
        wallet.creditAccount(wallet.getAccount(WINNER), 30 * PRICE);

        assertThat(receiveOffer().funding).isNull();
        for (int count = 0; count < 20; count++) {
            receiveOffer();
        }

        assertThat(receiveOffer().funding.source()).isEqualTo(FundingSource.CELL);
    }

    @Test
    void spendsARecalledReserveUntilTheNextReport() {
        receiveGrantBurst();
        wallet.creditAccount(wallet.getAccount(WINNER), 5 * PRICE);
        var recalls = new Amounts();
        recalls.add(WINNER, PRICE);
        wallet.applyNotice(new BudgetNotice(recalls, new Amounts(), false));

        assertThat(receiveOffer().funding.source()).isEqualTo(FundingSource.CELL);
        wallet.takeRefillRequests(new Amounts());

        assertThat(wallet.takeReturns()).hasToString("[0=3000]");
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true"})
    void throttlesOnlyIfTheWalletHadTimeForTheOverdueGrants(int waitMillis, boolean expectedThrottled) {
        for (int count = 0; count < 8; count++) {
            PendingOffer pending = receiveOffer();
            clock.advanceTime(Duration.ofMillis(waitMillis));
            funder.fundOverdueOffers(clock.getNanos() + DEADLINE_NANOS, _ -> {});
            funder.voidOffer(pending);
            clock.advanceTime(Duration.ofMillis(10));
            throttle.onWalletReply();
        }

        assertThat(throttle.isActive()).isEqualTo(expectedThrottled);
    }

    private void receiveGrantBurst() {
        for (int count = 0; count < 16; count++) {
            receiveGrant(receiveOffer(), WINNER);
        }
    }

    private PendingOffer addOffer() {
        List<Candidate> candidates =
                List.of(new Candidate(WINNER, 1, 0, PRICE, ""), new Candidate(RUNNER_UP, 1, 0, PRICE, ""));
        PendingOffer pending = stream.addOffer(new Offer(nextSequence++, "1", false, candidates));
        funder.fundOffer(new PendingRequest(new byte[0], clock.getNanos(), DEADLINE_NANOS, null), pending);
        return pending;
    }

    /** Sends the offer's grant request, if it has one, in a batch of its own. */
    private PendingOffer receiveOffer() {
        PendingOffer pending = addOffer();
        clock.advanceTime(Duration.ofMillis(1));
        funder.sendBatchIfDue(clock.getNanos());
        return pending;
    }

    private void receiveGrant(PendingOffer pending, int campaignIndex) {
        long sequence = pending.offer.sequence();
        funder.onGrantReply(
                new GrantReply(1, sequence + 1, List.of(new Grant(1, sequence, campaignIndex, PRICE))), _ -> {});
    }
}
