package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.RefusedPrice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OfferFunderTest extends CellFixture {
    private PendingRequest request;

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
    void requestsARefillForAThrottledRunnerUpThatSpendsItsLastPrice() {
        var refusals = new Amounts();
        refusals.add(WINNER, 1);
        refusals.add(RUNNER_UP, RefusedPrice.THROTTLED);
        wallet.applyNotice(new BudgetNotice(new Amounts(), refusals, false));
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        wallet.takeRefillRequests(new Amounts());

        assertThat(addOffer().funding.account().campaignIndex).isEqualTo(RUNNER_UP);

        Amounts requests = wallet.takeRefillRequests(new Amounts());
        assertThat(requests.size()).isOne();
        assertThat(requests.getCampaignIndex(0)).isEqualTo(RUNNER_UP);
    }

    @Test
    void usesNoGrantThatArrivesAfterTheReportOfItsOffer() {
        PendingOffer first = receiveOffer();
        funder.voidOffer(first);
        assertThat(first.offerStream
                        .unreported
                        .takeRange(false, false, clock.getNanos())
                        .toSequence())
                .isOne();

        receiveGrant(first, WINNER);

        assertThat(receiveOffer().funding).isNull();
        assertThat(unusedGrants.cancelGrants()).isEmpty();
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
        grants.sendBatchIfDue(clock.getNanos());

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

        fundOverdueOffers();

        assertThat(second.funding.source()).isEqualTo(FundingSource.CELL);
    }

    @Test
    void requestsAGrantForAnOverdueOfferThatNoSliceCanFund() {
        addOffer();
        fundOverdueOffers();

        grants.sendBatchIfDue(clock.getNanos());

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
    }

    @Test
    void fundsAQueuedOfferWithTheUnusedGrantOfThePreviousBatch() {
        PendingOffer first = receiveOffer();
        PendingOffer queued = addOffer();
        funder.voidOffer(first);
        leader.takeMessages(GrantBatch.class);

        receiveGrant(first, WINNER);
        grants.sendBatchIfDue(clock.getNanos());

        assertThat(queued.funding.source()).isEqualTo(FundingSource.ON_DEMAND);
        assertThat(leader.takeMessages(GrantBatch.class)).isEmpty();
    }

    @Test
    void givesAQueuedOfferTheFallbackThatThePreviousBatchFreed() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        PendingOffer first = receiveOffer();
        PendingOffer queued = addOffer();
        assertThat(queued.fallbackIndex).isEqualTo(-1);

        receiveGrant(first, WINNER);

        assertThat(queued.fallbackIndex).isEqualTo(1);
    }

    @Test
    void lengthensCandidateListsBeforeABurstSpendsItsSlice() {
        wallet.creditAccount(wallet.getAccount(WINNER), 20 * PRICE);
        for (int count = 0; count < 5; count++) {
            assertThat(funder.getCandidateLimit()).isEqualTo(3);
            receiveOffer();
        }
        assertThat(funder.getCandidateLimit()).isEqualTo(32);
    }

    @Test
    void requestsNoRefillForTheSmallRunnerUpOfABurst() {
        wallet.creditAccount(wallet.getAccount(WINNER), 6 * PRICE);
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        for (int count = 0; count < 5; count++) {
            receiveOffer();
        }

        Amounts requests = wallet.takeRefillRequests(new Amounts());

        assertThat(requests.size()).isEqualTo(1);
        assertThat(requests.getCampaignIndex(0)).isEqualTo(WINNER);
    }

    @Test
    void spendsARecalledSliceUntilTheNextReport() {
        wallet.creditAccount(wallet.getAccount(WINNER), 5 * PRICE);
        var recalls = new Amounts();
        recalls.add(WINNER, PRICE);
        wallet.applyNotice(new BudgetNotice(recalls, new Amounts(), false));

        assertThat(receiveOffer().funding.source()).isEqualTo(FundingSource.CELL);
        wallet.takeRefillRequests(new Amounts());

        assertThat(wallet.takeReturns()).hasToString("[0=3000]");
    }

    @ParameterizedTest
    @CsvSource({"7, 20", "8, 13"})
    void limitsOnlyLateBatches(int waitMillis, int expectedBatchCount) {
        for (int count = 0; count < 20; count++) {
            PendingOffer pending = receiveOffer();
            clock.advanceTime(Duration.ofMillis(waitMillis));
            receiveGrant(pending, WINNER);
        }

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(expectedBatchCount);
    }

    @Test
    void fundsTheRunnerUpAtOnceWithoutAToken() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        while (limiter.hasToken()) {
            limiter.takeToken();
        }
        assertThat(addOffer().funding.account().campaignIndex).isEqualTo(RUNNER_UP);

        clock.advanceTime(Duration.ofMillis(50));
        assertThat(addOffer().awaitingGrant).isTrue();
    }

    @Test
    void sendsThreeBatchesAtOnceAfterAPauseAndThenOnePerMillisecond() {
        receiveGrant(receiveOffer(), WINNER);
        clock.advanceTime(Duration.ofMillis(20));
        List<PendingOffer> offers = new ArrayList<>();
        for (int count = 0; count < 50; count++) {
            offers.add(addOffer());
            grants.sendBatchIfDue(clock.getNanos());
            offers.forEach(pending -> receiveGrant(pending, WINNER));
            clock.advanceTime(Duration.ofNanos(100_000));
        }

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1 + 3 + 4);
    }

    @Test
    void holdsABatchUntilThePreviousIsAnsweredOrHalfOfTheDeadline() {
        PendingOffer first = receiveOffer();
        receiveOffer();
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);

        receiveGrant(first, WINNER);
        grants.sendBatchIfDue(clock.getNanos());
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);

        addOffer();
        assertThat(grants.sendBatchIfDue(clock.getNanos())).isEqualTo(DEADLINE_NANOS / 2);
    }

    @Test
    void asksForTheRunnerUpOnlyWhenWaitingOffersHaveReservedItsSlice() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        PendingOffer first = addOffer();
        PendingOffer second = addOffer();
        assertThat(selector.listGrantablePrices(first)).hasToString("[0=1000]");
        assertThat(selector.listGrantablePrices(second)).hasToString("[0=1000, 1=1000]");
        grants.sendBatchIfDue(clock.getNanos());

        receiveGrant(first, WINNER);

        assertThat(wallet.getAccount(RUNNER_UP).reservedMicros).isZero();
        assertThat(selector.findLocalCandidate(second)).isEqualTo(1);
    }

    @Test
    void recallLeavesTheFallbackOfAWaitingOffer() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), 3 * PRICE);
        addOffer();
        var recalls = new Amounts();
        recalls.add(RUNNER_UP, 0);
        wallet.applyNotice(new BudgetNotice(recalls, new Amounts(), false));

        wallet.takeRefillRequests(new Amounts());

        assertThat(wallet.takeReturns()).hasToString("[1=2000]");
    }

    @Test
    void keepsAtMostAQuarterOfTheTimeoutForARunnerUp() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        receiveOffer();

        assertThat(grants.fundOverdueOffers(request.arrivalNanos, 10 * DEADLINE_NANOS, _ -> {}))
                .isEqualTo(6_500_000);
    }

    /** Runs the timer just before the cutoff of the latest request. */
    private void fundOverdueOffers() {
        grants.fundOverdueOffers(request.cutoffNanos - 1, DEADLINE_NANOS, _ -> {});
    }

    private PendingOffer addOffer() {
        PendingOffer pending = stream.addOffer(createOffer());
        request = new PendingRequest(new byte[0], clock.getNanos(), DEADLINE_NANOS, null);
        request.offers = List.of(pending);
        funder.fundOffer(pending);
        grants.requestGrants(request);
        return pending;
    }

    /** Sends the offer's grant request, if it has one, in a batch of its own. */
    private PendingOffer receiveOffer() {
        PendingOffer pending = addOffer();
        clock.advanceTime(Duration.ofMillis(1));
        grants.sendBatchIfDue(clock.getNanos());
        return pending;
    }

    private void receiveGrant(PendingOffer pending, int campaignIndex) {
        grants.onGrantReply(createGrantReply(pending.offer.sequence(), campaignIndex), _ -> {});
    }
}
