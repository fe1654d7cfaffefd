package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.CopyFloor;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LedgerTime;
import com.saltmarsh.protocol.model.StandingCredits;
import com.saltmarsh.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CellWalletTest {
    private static final long PRICE = 1000;

    private long nowNanos;
    private final Ticker ticker = new Ticker(new Clock() {
        @Override
        public long getNanos() {
            return nowNanos;
        }

        @Override
        public long getEpochMillis() {
            return 0;
        }
    });
    private final CellWallet wallet = new CellWallet(ticker, /* canAwaitRecall= */ false);
    private final BidderSlices bidder = new BidderSlices();

    @BeforeEach
    void addCampaignAndBidder() {
        putCampaign(1, Long.MAX_VALUE);
        wallet.addBidder(bidder);
    }

    @Test
    void keepsSliceThroughExhaustionUntilItIsRecalled() {
        receiveRefill(10 * PRICE);
        wallet.applyNotice(new BudgetNotice(new Amounts(), createAmounts(1), false));
        wallet.takeRefillRequests(new Amounts());
        assertThat(wallet.takeReturns()).hasToString("[]");
        assertThat(bidder.exhaustionChanges).hasToString("[]");

        wallet.applyNotice(new BudgetNotice(createAmounts(0), new Amounts(), false));
        wallet.takeRefillRequests(new Amounts());
        assertThat(wallet.takeReturns()).hasToString("[0=10000]");
        assertThat(bidder.exhaustionChanges).hasToString("[0=1]");
    }

    @Test
    void requestsAThrottledRefillEvenDuringABurst() {
        wallet.applyNotice(new BudgetNotice(new Amounts(), createAmounts(-1), false));
        CellAccount account = wallet.findAccount(0);
        account.expectBurst(ticker.getRunningNanos());

        wallet.addDemand(account, PRICE);

        assertThat(wallet.takeRefillRequests(new Amounts()).size()).isOne();
    }

    @Test
    void restatesABalanceThatAVoidOfferRaisedAfterItsReport() {
        receiveRefill(10 * PRICE);
        CellAccount account = wallet.findAccount(0);
        account.limitMicros = 10 * PRICE;
        wallet.debitAccount(account, 10 * PRICE);
        wallet.addDemand(account, PRICE);
        wallet.takeRefillRequests(new Amounts());

        wallet.creditAccount(account, 10 * PRICE);

        var balances = new Amounts();
        wallet.takeRefillRequests(balances);
        assertThat(balances).hasToString("[0=10000]");
    }

    @Test
    void hidesAPausedCampaignBeforeTheBiddersHaveItsRevision() {
        receiveRefill(10 * PRICE);
        putCampaign(2, 0);
        putCampaign(3, Long.MAX_VALUE);

        assertThat(bidder.exhaustionChanges).hasToString("[0=1, 0=0]");
    }

    @Test
    void returnsARecalledSliceOnlyWhenItsBurstHasEnded() {
        receiveRefill(10 * PRICE);
        wallet.addDemand(wallet.findAccount(0), 7 * PRICE);
        wallet.applyNotice(new BudgetNotice(createAmounts(0), new Amounts(), false));
        receiveRefill(0);
        assertThat(wallet.takeReturns()).hasToString("[0=3000]");

        for (int tick = 0; tick < 3; tick++) {
            nowNanos += Timeouts.TICK_NANOS;
            assertThat(ticker.tryTick()).isTrue();
        }
        wallet.takeRefillRequests(new Amounts());

        assertThat(wallet.takeReturns()).hasToString("[0=7000]");
    }

    @Test
    void reportsEarlyOnlyForAnUrgentRecallThatReturnsMoney() {
        receiveRefill(10 * PRICE);
        wallet.applyNotice(new BudgetNotice(createAmounts(10 * PRICE), new Amounts(), false).asUrgent());
        var recall = new BudgetNotice(createAmounts(PRICE), new Amounts(), false);
        wallet.applyNotice(recall);
        assertThat(wallet.isReportUrgent()).isFalse();

        wallet.applyNotice(recall.asUrgent());
        assertThat(wallet.isReportUrgent()).isTrue();

        wallet.takeRefillRequests(new Amounts());
        assertThat(wallet.isReportUrgent()).isFalse();
    }

    @Test
    void hidesExhaustedCampaignWhenItsSliceIsSpent() {
        receiveRefill(2 * PRICE);
        wallet.applyNotice(new BudgetNotice(new Amounts(), createAmounts(1), false));
        wallet.debitAccount(wallet.findAccount(0), PRICE);
        assertThat(bidder.exhaustionChanges).hasToString("[]");
        wallet.debitAccount(wallet.findAccount(0), PRICE);
        assertThat(bidder.exhaustionChanges).hasToString("[0=1]");
    }

    @Test
    void returnsSliceOfPausedCampaignWithTheNextReport() {
        receiveRefill(10 * PRICE);
        putCampaign(2, 0);
        wallet.takeRefillRequests(new Amounts());
        assertThat(wallet.takeReturns()).hasToString("[0=10000]");
    }

    @Test
    void requestsRefillForDemandBeforeUnpaidStandingSlices() {
        int campaignCount = 10_000;
        var definition = new CampaignDefinition("imported", PRICE, PRICE, Long.MAX_VALUE, new byte[0], new byte[0]);
        for (int index = 1; index < campaignCount; index++) {
            wallet.putCampaign(new CatalogEntry(index, index + 1, definition));
        }
        assertThat(wallet.getAdoptableCount()).isEqualTo(campaignCount);
        var slices = new WireWriter();
        for (int index = 0; index < campaignCount; index++) {
            StandingCredits.writeSlice(slices, 2 * PRICE, /* isPaid= */ false);
        }
        wallet.applyStandingCredits(List.of(), new StandingCredits(new byte[0], 0, slices.toByteArray()));
        wallet.addDemand(wallet.findAccount(campaignCount - 1), PRICE);

        assertThat(wallet.hasRefillBacklog()).isTrue();
        Amounts requests = wallet.takeRefillRequests(new Amounts());
        assertThat(requests.getCampaignIndex(0)).isEqualTo(campaignCount - 1);
        var requested = new BitSet();
        for (; !requests.isEmpty(); requests = wallet.takeRefillRequests(new Amounts())) {
            assertThat(requests.size()).isLessThanOrEqualTo(2048);
            requests.forEach((index, _) -> requested.set(index));
        }
        assertThat(requested.cardinality()).isEqualTo(campaignCount);
    }

    private void putCampaign(int revision, long activeUntilMillis) {
        wallet.putCampaign(new CatalogEntry(
                0,
                revision,
                new CampaignDefinition("campaign", PRICE, PRICE, activeUntilMillis, new byte[0], new byte[0])));
    }

    private void receiveRefill(long micros) {
        var balances = new Amounts();
        wallet.takeRefillRequests(balances);
        wallet.applyRefills(
                balances,
                new ReportReply(
                        1,
                        1,
                        LeaseState.OPEN,
                        0,
                        LedgerTime.UNKNOWN,
                        1,
                        createAmounts(micros),
                        StandingCredits.NONE,
                        createAmounts(0),
                        List.of(),
                        List.of(),
                        List.of(),
                        1,
                        0,
                        CopyFloor.ONE_HOST,
                        CopyFloor.ONE_HOST,
                        ""));
    }

    private static Amounts createAmounts(long micros) {
        var amounts = new Amounts();
        amounts.add(0, micros);
        return amounts;
    }
}
