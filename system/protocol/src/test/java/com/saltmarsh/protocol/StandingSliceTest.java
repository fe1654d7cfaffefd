package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static com.saltmarsh.protocol.WalletFixture.createAmounts;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.WalletFixture.Gateway;
import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.LeaderCommand.ApplyReport;
import com.saltmarsh.protocol.ledger.LeaderCommand.FenceLease;
import com.saltmarsh.protocol.ledger.LeaderCommand.SetStandingSlices;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.ledger.PendingRestore;
import com.saltmarsh.protocol.ledger.SpendReport;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.StandingCredits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Standing slices and their pools, in the ledger and the leader. */
class StandingSliceTest {
    private static final long BUDGET = 1_000_000 * PRICE;
    private static final long SLICE = SlicePolicy.computeFullSlice(PRICE);
    private static final Duration REVIEW_TIME = Duration.ofMillis(30);

    private final WalletFixture wallet = new WalletFixture(BUDGET);
    private final Gateway first = wallet.openLease("first", GrantMode.COMMITTED);
    private final Gateway second = wallet.openLease("second", GrantMode.COMMITTED);
    private final LedgerStream stream = first.openStream("bidder");

    @Test
    void poolRenewsSpendWithoutARowAndCountsAsAvailable() {
        adoptSlices();

        assertThat(listRenewals(sendReport(first, createSpendReport(3 * PRICE)), 3 * PRICE))
                .containsExactly(3 * PRICE);

        assertThat(first.lease.getHeldMicros(0)).isEqualTo(SLICE);
        assertThat(getAccounts().getStandingSlices().countRows()).isZero();
        assertThat(getPoolMicros()).isPositive();
        SpendReport spend = wallet.getSpend();
        assertThat(spend.spentMicros()).isEqualTo(3 * PRICE);
        assertThat(spend.leasedMicros()).isEqualTo(2 * SLICE);
        assertThat(spend.availableMicros()).isEqualTo(BUDGET - 2 * SLICE - 3 * PRICE);
    }

    @Test
    void repeatedReportGetsTheSameCreditsFromARestoredSnapshot() {
        adoptSlices();
        CellReport report = createSpendReport(PRICE);
        sendReport(first, report);

        wallet.replica.restoreSnapshot(LedgerSnapshot.CODEC.decode(
                LedgerSnapshot.CODEC.encode(wallet.replica.getLedger().captureSnapshot())));
        wallet.startTerm();
        first.sendHello();

        assertThat(listRenewals(sendReport(first, report), PRICE)).containsExactly(PRICE);
        assertThat(wallet.getSpend().spentMicros()).isEqualTo(PRICE);
    }

    @Test
    void spendAboveTheSliceIsRefusedAlthoughThePoolCouldPay() {
        adoptSlices();

        wallet.replica.onMessage(first.connection, createSpendReport(SLICE + 1));
        wallet.commitAll();

        assertThat(first.lease.getState()).isEqualTo(LeaseState.FENCED);
        assertThat(wallet.getSpend().spentMicros()).isZero();
    }

    @Test
    void pauseEmptiesThePoolAndRefusesAnAppendedDeposit() {
        wallet.applyCommand(new SetStandingSlices(createAmounts(SLICE), new Amounts(), createAmounts(9 * SLICE)));

        wallet.putCampaign(BUDGET, PRICE, /* activeUntilMillis= */ 0);
        wallet.applyCommand(new SetStandingSlices(new Amounts(), new Amounts(), createAmounts(SLICE)));
        wallet.applyCommand(new ApplyReport(createReport(first, List.of()), new Amounts()));

        assertThat(getPoolMicros()).isZero();
        assertThat(first.lease.getAdoptedCount()).isEqualTo(1);
        assertThat(first.lease.getHeldMicros(0)).isZero();
    }

    @Test
    void decreaseEmptiesThePoolAndBindsWithoutARecall() {
        adoptSlices();

        wallet.setBudget(3 * SLICE);
        assertThat(getPoolMicros()).isZero();
        runReview();

        assertThat(wallet.getSpend().budgetMicros()).isEqualTo(3 * SLICE);
    }

    @Test
    void restoreMakesThePoolAvailable() {
        adoptSlices();
        sendReport(first, createSpendReport(PRICE));

        var restored = new Ledger(
                PendingRestore.prepareSnapshot(wallet.replica.getLedger().captureSnapshot(), 1, 1));

        assertThat(restored.getCampaigns().getAccounts().getAvailableMicros(0)).isEqualTo(BUDGET - PRICE);
        assertThat(restored.getSpendReport(0, 1).spentMicros()).isEqualTo(PRICE);
    }

    @Test
    void newSliceSizeMovesNoMoneyAndClosedLeasesFreeTheRow() {
        wallet.applyCommand(new SetStandingSlices(createAmounts(SLICE), new Amounts(), createAmounts(SLICE)));
        wallet.applyCommand(new ApplyReport(createReport(second, List.of()), new Amounts()));

        wallet.applyCommand(new SetStandingSlices(createAmounts(PRICE), new Amounts(), new Amounts()));
        assertThat(second.lease.getHeldMicros(0)).isEqualTo(SLICE);
        assertThat(first.lease.getHeldMicros(0)).isZero();
        assertThat(getAccounts().getStandingSlices().countRows()).isEqualTo(1);

        wallet.applyCommand(new FenceLease(second.lease.getId()));
        assertThat(getAccounts().getStandingSlices().countRows()).isZero();
        assertThat(getAccounts().getAvailableMicros(0)).isEqualTo(BUDGET);
    }

    @Test
    void smallBudgetIsSplitAmongTheOpenLeasesAndKeepsNoPool() {
        wallet.setBudget(80 * PRICE);
        wallet.startTerm();
        runReview();
        first.sendHello();
        second.sendHello();
        sendReport(first, createReport(first, List.of()));
        sendReport(second, createReport(second, List.of()));

        assertThat(first.lease.getHeldMicros(0)).isBetween(20 * PRICE, 30 * PRICE);
        assertThat(second.lease.getHeldMicros(0)).isEqualTo(first.lease.getHeldMicros(0));
        assertThat(getPoolMicros()).isZero();
        assertThat(listRenewals(sendReport(first, createSpendReport(PRICE)), PRICE))
                .isEmpty();
    }

    @Test
    void poolTakesNoMoneyThatLostGrantsMayHaveSpent() {
        wallet.setBudget(80 * PRICE);
        second.leaseSlice(50 * PRICE, 1);
        Gateway granted = wallet.openLease("granted", GrantMode.MEMORY);
        LedgerStream grantedStream = granted.openStream("other-bidder");
        wallet.startTerm();
        granted.sendSwitchReport(List.of());
        runReview();
        runReview();
        int lostGrantCount = granted.requestGrants(grantedStream, 80).size();
        assertThat(lostGrantCount).isPositive();

        wallet.startTerm();
        first.sendHello();
        sendReport(first, createReport(first, List.of()));

        assertThat(first.lease.getAdoptedCount()).isOne();
        assertThat(getAccounts().getAvailableMicros(0)).isGreaterThanOrEqualTo(lostGrantCount * PRICE);
    }

    /** The prototype recalled such money until the request timed out. See journal/standing-slices.md. */
    @Test
    void sliceThatIsSpentButUnreportedIsNotRecalled() {
        wallet.setBudget(10 * PRICE);
        first.leaseSlice(10 * PRICE, 1);
        wallet.startTerm();
        first.sendHello();
        CellReport report = first.createReport(1, 0, List.of(), List.of());
        report.balances().add(0, 0);
        sendReport(first, report);

        for (int count = 0; count < 3; count++) {
            runReview();
            first.sendEmptyReport();
            wallet.commitAll();
        }

        assertThat(first.connection.takeMessages(BudgetNotice.class))
                .allMatch(notice -> notice.recalls().isEmpty());
    }

    private void adoptSlices() {
        wallet.startTerm();
        for (Gateway gateway : List.of(first, second)) {
            gateway.sendHello();
            List<Long> paidMicros = new ArrayList<>();
            sendReport(gateway, createReport(gateway, List.of()))
                    .forEachAdoptedSlice((_, micros, isPaid) -> paidMicros.add(isPaid ? micros : 0));
            assertThat(paidMicros).containsExactly(SLICE);
        }
    }

    private void runReview() {
        wallet.runFor(REVIEW_TIME);
        wallet.commitAll();
    }

    private StandingCredits sendReport(Gateway gateway, CellReport report) {
        wallet.replica.onMessage(gateway.connection, report);
        wallet.commitAll();
        return gateway.connection.takeMessages(ReportReply.class).getLast().credits();
    }

    private static List<Long> listRenewals(StandingCredits credits, long spentMicros) {
        List<Long> renewedMicros = new ArrayList<>();
        credits.forEachRenewal(List.of(createAmounts(spentMicros)), (_, micros) -> renewedMicros.add(micros));
        return renewedMicros;
    }

    private CellReport createSpendReport(long micros) {
        long sequence = stream.getReportedSequence();
        return createReport(
                first,
                List.of(new StreamRange(
                        stream.getId(),
                        sequence,
                        sequence + 1,
                        createAmounts(micros),
                        new Amounts(),
                        List.of(),
                        false)));
    }

    private static CellReport createReport(Gateway gateway, List<StreamRange> ranges) {
        CellReport report = gateway.createReport(1, 0, ranges, List.of());
        return new CellReport(
                report.leaseId(),
                report.progress(),
                report.phase(),
                ranges,
                new Amounts(),
                new Amounts(),
                new Amounts(),
                0,
                List.of(),
                List.of(),
                /* adoptableCount= */ 1,
                0);
    }

    private Accounts getAccounts() {
        return wallet.replica.getLedger().getCampaigns().getAccounts();
    }

    private long getPoolMicros() {
        return getAccounts().getStandingSlices().getPoolMicros(0);
    }
}
