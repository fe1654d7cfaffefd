package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.Accounts;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand.ApplyReport;
import com.saltmarsh.protocol.ledger.LeaderCommand.FenceLease;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The wallet's rules for grants that the leader answers before their commit. */
class MemoryGrantTest {
    /** A term other than the fixture's first, whose leader may have lost grants. */
    private static final long OTHER_TERM = 99;

    private final WalletFixture wallet = new WalletFixture(300 * PRICE);
    private final WalletFixture.Gateway first = wallet.openLease("first", GrantMode.MEMORY);
    private final WalletFixture.Gateway second = wallet.openLease("second", GrantMode.MEMORY);
    private final LedgerStream firstStream = first.openStream("first-bidder");
    private final LedgerStream siblingStream = first.openStream("sibling-bidder");
    private final LedgerStream secondStream = second.openStream("second-bidder");

    @BeforeEach
    void setAllowance() {
        wallet.applyCommand(new LeaderCommand.SetAllowances(WalletFixture.createAmounts(256 * PRICE)));
    }

    @Test
    void uncommittedGrantsOfACellTotalAtMost256Prices() {
        switchBothCells();

        assertThat(first.requestGrants(firstStream, 256)).hasSize(256);
        assertThat(first.requestGrants(firstStream, 1)).isEmpty();

        wallet.commitAll();
        assertThat(first.takeGrants()).hasSize(1);
        assertThat(first.requestGrants(firstStream, 1)).hasSize(1);
    }

    @Test
    void refusesAGrantAboveTheAllowanceIfItsCommitWouldBeLate() {
        wallet.openLease("third", GrantMode.MEMORY);
        switchBothCells();
        first.sendSwitchReport(List.of());
        wallet.clock.advanceTime(Duration.ofMillis(5));
        wallet.commitAll();
        first.maxWaitNanos = 100_000;

        first.sendGrantBatch(firstStream, 257);

        assertThat(first.takeRefusals()).hasSize(1);
    }

    @Test
    void grantsEndWhenTheFenceIsAppendedBeforeItsCommit() {
        switchBothCells();
        // The steps are short, because the leader also refuses grants while its commits lag.
        for (int count = 0; count < 290 && first.lease.isOpen(); count++) {
            second.sendEmptyReport();
            wallet.commitAll();
            wallet.runFor(Duration.ofMillis(10));
            List<Grant> grants = first.requestGrants(firstStream, 1);
            wallet.commitAll();

            assertThat(grants).hasSize(first.lease.isOpen() ? 1 : 0);
        }
        assertThat(first.lease.isOpen()).isFalse();
    }

    @Test
    void uncommittedGrantsOfAllCellsStayWithinTheBudget() {
        switchBothCells();

        assertThat(first.requestGrants(firstStream, 200)).hasSize(200);
        assertThat(second.requestGrants(secondStream, 200)).hasSize(100);
    }

    @Test
    void answeredGrantsShareTheCommitOfALaterCommandUpTo64() {
        switchBothCells();

        first.requestGrants(firstStream, 64);
        wallet.commitAll();
        assertThat(wallet.getSpend().leasedMicros()).isZero();

        first.requestGrants(firstStream, 1);
        wallet.commitAll();
        first.requestGrants(firstStream, 1);
        wallet.commitAll();
        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(65 * PRICE);

        second.sendSwitchReport(List.of());
        wallet.commitAll();
        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(66 * PRICE);
    }

    @Test
    void returnedMoneyIsGrantedOnlyAfterItsCommit() {
        switchBothCells();
        first.requestGrants(firstStream, 300);
        wallet.commitAll();

        var voidOffers = new StreamRange(firstStream.getId(), 0, 300, new Amounts(), new Amounts(), List.of(), false);
        wallet.replica.onMessage(
                first.connection, first.createReport(1, first.lease.getGrantTerm(), List.of(voidOffers), List.of()));
        assertThat(second.requestGrants(secondStream, 1)).isEmpty();

        wallet.commitAll();
        assertThat(second.requestGrants(secondStream, 1)).hasSize(1);
    }

    @Test
    void reportMovesCancelledGrantsToTheOffersThatUsedThem() {
        switchBothCells();
        first.requestGrants(firstStream, 3);
        second.requestGrants(secondStream, 297);
        var sentOffer = new StreamRange(
                siblingStream.getId(), 0, 1, new Amounts(), WalletFixture.createAmounts(PRICE), List.of(), false);
        List<Grant> grants = List.of(
                Grant.createCancellation(firstStream.getId(), 0, 0),
                Grant.createCancellation(firstStream.getId(), 1, 0),
                Grant.createCancellation(firstStream.getId(), 2, 0),
                new Grant(siblingStream.getId(), 1, 0, PRICE));

        wallet.replica.onMessage(
                first.connection, first.createReport(1, first.lease.getGrantTerm(), List.of(sentOffer), grants));
        var voidOffers = new StreamRange(firstStream.getId(), 0, 3, new Amounts(), new Amounts(), List.of(), false);
        wallet.replica.onMessage(
                first.connection, first.createReport(1, first.lease.getGrantTerm(), List.of(voidOffers), List.of()));
        wallet.commitAll();

        assertThat(wallet.getSpend().spentMicros()).isEqualTo(PRICE);
        assertThat(first.lease.getHeldMicros(0)).isEqualTo(PRICE);
        assertThat(wallet.getSpend().availableMicros()).isEqualTo(PRICE);
    }

    @Test
    void cancellationOfALostGrantReleasesNothing() {
        first.leaseSlice(PRICE, 1);
        switchBothCells();
        first.requestGrants(firstStream, 1);
        wallet.startTerm();

        first.sendSwitchReport(List.of(Grant.createCancellation(firstStream.getId(), 0, 0)));
        wallet.commitAll();

        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(PRICE);
    }

    @Test
    void budgetDecreaseIsSubtractedBeforeItBinds() {
        switchBothCells();
        wallet.setBudget(10 * PRICE);

        assertThat(first.requestGrants(firstStream, 20)).hasSize(10);
    }

    @Test
    void leaderAnswersEarlyOnlyAfterTheCellsSwitchIsCommitted() {
        wallet.startTerm();
        first.sendSwitchReport(List.of());
        assertThat(first.requestGrants(firstStream, 1)).isEmpty();

        wallet.commitAll();
        assertThat(first.takeGrants()).hasSize(1);
        assertThat(first.requestGrants(firstStream, 1)).hasSize(1);
    }

    @Test
    void newLeaderHoldsBack256PricesUntilACellReportsTheGrantsThatItReceived() {
        switchBothCells();
        List<Grant> lostGrants = first.requestGrants(firstStream, 100);
        wallet.startTerm();
        second.sendSwitchReport(List.of());
        wallet.commitAll();

        assertThat(wallet.getSpend().availableMicros())
                .as("the holdback moves no money")
                .isEqualTo(300 * PRICE);
        assertThat(second.requestGrants(secondStream, 200)).hasSize(300 - 256);

        first.sendSwitchReport(lostGrants);
        wallet.commitAll();
        assertThat(second.requestGrants(secondStream, 200)).hasSize(256 - 100);
    }

    @Test
    void newLeaderHoldsBackAnAllowanceForEachCellThatHasNotSwitched() {
        wallet.setBudget(600 * PRICE);
        WalletFixture.Gateway third = wallet.openLease("third", GrantMode.MEMORY);
        switchBothCells();
        third.sendSwitchReport(List.of());
        wallet.commitAll();
        wallet.startTerm();
        second.sendSwitchReport(List.of());
        wallet.commitAll();

        assertThat(second.requestGrants(secondStream, 200)).hasSize(600 - 2 * 256);
    }

    @Test
    void budgetDecreaseCannotTakeTheHoldback() {
        switchBothCells();
        wallet.startTerm();
        second.sendSwitchReport(List.of());
        wallet.commitAll();

        wallet.setBudget(PRICE);
        wallet.runFor(Duration.ofMillis(20));
        wallet.commitAll();

        assertThat(wallet.replica.getLedger().getCampaigns().getAccounts().get(0, Accounts.Field.BUDGET))
                .isEqualTo(256 * PRICE);
        assertThat(wallet.replica.getLedger().isChangeBound(0)).isFalse();
    }

    @Test
    void leaderStopsGrantingWhenItAppendsAFence() {
        switchBothCells();
        wallet.runFor(Timeouts.DEFAULT.leaseTtl());

        assertThat(first.lease.getState()).isEqualTo(LeaseState.OPEN);
        assertThat(first.requestGrants(firstStream, 1)).isEmpty();

        wallet.commitAll();
        assertThat(first.lease.getState()).isEqualTo(LeaseState.FENCED);
    }

    @Test
    void ledgerRecordsAnAnsweredGrantAlthoughAPauseCommittedFirst() {
        switchBothCells();
        assertThat(first.requestGrants(firstStream, 1)).hasSize(1);

        var paused = new CampaignDefinition("campaign", PRICE, PRICE, 0, new byte[1], new byte[0]);
        wallet.applyCommand(new PutCampaigns(
                0, 0, List.of(new CampaignChange(paused, 300 * PRICE, CampaignChange.ANY_VERSION)), "test", 0));
        second.sendSwitchReport(List.of());
        wallet.commitAll();

        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(PRICE);
    }

    @Test
    void offersAboveTheHoldingArePresumedUpTo256PricesAndTheAvailableMoney() {
        fenceAfterElection(first);
        wallet.recoverStream(firstStream, Kind.PRESUMED, 280);
        assertThat(wallet.getSpend().presumedMicros()).isEqualTo(256 * PRICE);

        fenceAfterElection(second);
        wallet.recoverStream(secondStream, Kind.PRESUMED, 280);
        assertThat(wallet.getSpend().presumedMicros()).isEqualTo(300 * PRICE);
    }

    @Test
    void confirmedGrantAboveTheAvailableMoneyConvertsAnotherCellsPresumedSpend() {
        fenceAfterElection(first);
        wallet.recoverStream(firstStream, Kind.PRESUMED, 256);

        var sentOffers = new StreamRange(
                secondStream.getId(),
                0,
                100,
                new Amounts(),
                WalletFixture.createAmounts(100 * PRICE),
                List.of(),
                false);
        wallet.applyCommand(
                new ApplyReport(second.createReport(1, OTHER_TERM, List.of(sentOffers), List.of()), new Amounts()));

        assertThat(wallet.getSpend().spentMicros()).isEqualTo(300 * PRICE);
        assertThat(wallet.getSpend().presumedMicros()).isEqualTo(200 * PRICE);
    }

    private void switchBothCells() {
        wallet.startTerm();
        first.sendSwitchReport(List.of());
        second.sendSwitchReport(List.of());
        wallet.commitAll();
    }

    private void fenceAfterElection(WalletFixture.Gateway gateway) {
        wallet.applyCommand(new ApplyReport(gateway.createReport(1, OTHER_TERM, List.of(), List.of()), new Amounts()));
        wallet.applyCommand(new FenceLease(gateway.lease.getId()));
    }
}
