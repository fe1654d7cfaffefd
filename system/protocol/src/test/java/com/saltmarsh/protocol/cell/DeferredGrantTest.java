package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.model.Amounts;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The funding of a cell whose requests can wait for a recall. */
class DeferredGrantTest extends CellFixture {
    private static final Duration LONG_DEADLINE = Duration.ofMillis(100);

    @BeforeEach
    void useLongDeadline() {
        config = new CellConfig(config.terms(), LONG_DEADLINE, config.timeouts());
        grants = new GrantRequester(1, funder, selector, limiter, link, route, clock, config);
    }

    @Override
    boolean canAwaitRecall() {
        return true;
    }

    @Test
    void usesTheRunnerUpsGrantIfOtherRequestsHaveClaimedTheWinnersRemainder() {
        PendingOffer pending = requestGrant();
        wallet.creditAccount(wallet.getAccount(WINNER), PRICE);
        var refusedPrices = new Amounts();
        refusedPrices.add(WINNER, 1);
        wallet.applyNotice(new BudgetNotice(new Amounts(), refusedPrices, false));

        grants.onGrantReply(createGrantReply(0, RUNNER_UP), _ -> {});

        assertThat(pending.funding.account().campaignIndex).isEqualTo(RUNNER_UP);
        assertThat(unusedGrants.isEmpty()).isTrue();
    }

    @Test
    void deferredRequestDoesNotHoldTheNextBatchAfterALaterOneIsAnswered() {
        requestGrant();
        grants.onGrantReply(new GrantReply(1, List.of(), List.of()), _ -> {});
        clock.advanceTime(Duration.ofMillis(5));
        requestGrant();
        grants.onGrantReply(createGrantReply(1, WINNER), _ -> {});
        clock.advanceTime(Duration.ofMillis(2));

        requestGrant();

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(3);
    }

    private PendingOffer requestGrant() {
        PendingOffer pending = stream.addOffer(createOffer());
        var request = new PendingRequest(new byte[0], clock.getNanos(), LONG_DEADLINE.toNanos(), null);
        request.offers = List.of(pending);
        funder.fundOffer(pending);
        grants.requestGrants(request);
        grants.sendBatchIfDue(clock.getNanos());
        return pending;
    }
}
