package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.AdminCommand.CampaignChange;
import com.saltmarsh.protocol.ledger.AdminCommand.PutCampaigns;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The committed allowance, and the holdback and write-off that it limits. Two cells start with 64 prices each. */
class AllowanceTest {
    private static final Duration TICK = Duration.ofNanos(Timeouts.TICK_NANOS);
    private final WalletFixture wallet = new WalletFixture(200 * PRICE);
    private final WalletFixture.Gateway lost = wallet.openLease("lost", GrantMode.MEMORY);
    private final WalletFixture.Gateway live = wallet.openLease("live", GrantMode.MEMORY);
    private final LedgerStream lostStream = lost.openStream("lost-bidder");
    private final LedgerStream liveStream = live.openStream("live-bidder");

    @BeforeEach
    void commitAllowance() {
        wallet.startTerm();
        lost.sendSwitchReport(List.of());
        runLiveCell(TICK);
    }

    @Test
    void increaseAppliesOnceCommitted() {
        wallet.setBudget(400 * PRICE);
        wallet.runFor(TICK);
        assertThat(lost.requestGrants(lostStream, 64)).hasSize(64);
        assertThat(lost.requestGrants(lostStream, 1)).isEmpty();
        wallet.commitAll();
        assertThat(live.requestGrants(liveStream, 128)).hasSize(128);
    }

    @Test
    void onlyTheGrantsAboveTheAllowanceWaitForTheCommit() {
        assertThat(lost.requestGrants(lostStream, 70)).hasSize(64);
        wallet.commitAll();
        assertThat(lost.takeGrants()).hasSize(6);
    }

    @Test
    void defersTheCommitOfAtMostAQuarterOfEachCellsAllowance() {
        lost.requestGrants(lostStream, 16);
        live.requestGrants(liveStream, 16);
        wallet.commitAll();
        assertThat(wallet.getSpend().leasedMicros()).isZero();
        lost.requestGrants(lostStream, 1);
        wallet.commitAll();
        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(33 * PRICE);
    }

    @Test
    void decreaseAppliesOnceAppended() {
        wallet.setBudget(100 * PRICE);
        wallet.runFor(TICK);
        assertThat(lost.requestGrants(lostStream, 32)).hasSize(32);
        assertThat(lost.requestGrants(lostStream, 1)).isEmpty();
    }

    @Test
    void holdbackOfAnOpenLeaseFollowsNeitherTheRemainderNorTheCellCount() {
        assertThat(lost.requestGrants(lostStream, 64)).hasSize(64);
        wallet.replica.onLeaderStop();
        wallet.openLease("third", GrantMode.MEMORY);
        wallet.startTerm();
        assertThat(exhaustBudget()).isEqualTo(200 - 64);
    }

    @Test
    void holdbackDoesNotFollowALowerPrice() {
        putCampaign("campaign", 150 * PRICE, Long.MAX_VALUE);
        runLiveCell(TICK);
        assertThat(lost.requestGrants(lostStream, 150)).hasSize(150);
        wallet.startTerm();
        putCampaign("campaign", PRICE, Long.MAX_VALUE);
        assertThat(exhaustBudget()).isEqualTo(200 - 150);
    }

    @Test
    void leaseInDoubtHoldsBackOnlyItsAllowanceAtTheFence() {
        wallet.startTerm();
        runLiveCell(Duration.ofSeconds(3));
        assertThat(lost.lease.getState()).isEqualTo(LeaseState.IN_DOUBT);
        assertThat(exhaustBudget()).isEqualTo(200 - 64);
    }

    @Test
    void writeOffKeepsTheAllowanceOfACampaignThatIsPausedAfterTheFence() {
        wallet.startTerm();
        runLiveCell(Duration.ofSeconds(3));

        putCampaign("campaign", PRICE, 0);
        runLiveCell(TICK.multipliedBy(2));

        Ledger ledger = wallet.replica.getLedger();
        assertThat(ledger.getCampaigns().getAccounts().getAllowanceMicros(0)).isZero();
        assertThat(ledger.computeWriteOffMicros(lost.lease)).isEqualTo(64 * PRICE);
    }

    @Test
    void holdbackOfALeaseInDoubtDoesNotCountAsMoneyLeft() {
        wallet.startTerm();
        runLiveCell(Duration.ofSeconds(3));
        live.connection.takeMessages(BudgetNotice.class);

        live.sendGrantBatch(liveStream, 200 - 64);

        assertThat(live.connection.takeMessages(BudgetNotice.class))
                .singleElement()
                .satisfies(notice -> assertThat(notice.exhaustionChanges()).hasToString("[0=1]"));
    }

    @Test
    void holdbackTakesNoSliceThatIsReturnedAfterTheElection() {
        wallet.replica.onLeaderStop();
        live.leaseSlice(190 * PRICE, 1);
        wallet.startTerm();
        runLiveCell(Duration.ofSeconds(3));
        assertThat(exhaustBudget()).isZero();

        live.returnSlice(50 * PRICE);

        assertThat(exhaustBudget()).isEqualTo(50);
    }

    @Test
    void holdbackShrinksByTheLostGrantsThatAnotherCellReports() {
        wallet.replica.onLeaderStop();
        live.leaseSlice(190 * PRICE, 1);
        wallet.startTerm();
        lost.sendSwitchReport(List.of());
        runLiveCell(TICK);
        List<Grant> lostGrants = live.requestGrants(liveStream, 10);
        assertThat(lostGrants).hasSize(10);
        wallet.startTerm();
        live.sendSwitchReport(lostGrants);
        runLiveCell(TICK.multipliedBy(2));

        wallet.setBudget(230 * PRICE);

        assertThat(exhaustBudget()).isEqualTo(30);
    }

    @Test
    void writeOffChargesTheShownAmountOnceAndOnlyAfterExpiry() {
        putCampaign("paused", PRICE, Long.MAX_VALUE);
        runLiveCell(TICK);
        putCampaign("paused", PRICE, 0);
        runLiveCell(TICK);
        wallet.startTerm();
        putCampaign("before-fence", PRICE, Long.MAX_VALUE);
        runLiveCell(Duration.ofSeconds(3));
        putCampaign("after-fence", PRICE, Long.MAX_VALUE);
        var writeOff = new AdminCommand.WriteOffLease(lost.lease.getId(), 64 * PRICE);
        assertThat(wallet.applyCommand(writeOff)).isInstanceOf(CommandResult.Refused.class);

        runLiveCell(Timeouts.DEFAULT.leaseTtl());
        Ledger ledger = wallet.replica.getLedger();
        assertThat(ledger.computeWriteOffMicros(lost.lease)).isEqualTo(64 * PRICE);
        assertThat(wallet.applyCommand(new AdminCommand.WriteOffLease(lost.lease.getId(), PRICE)))
                .isInstanceOf(CommandResult.Refused.class);
        assertThat(wallet.applyCommand(writeOff)).isEqualTo(new CommandResult.WrittenOff(64 * PRICE));
        assertThat(wallet.applyCommand(writeOff)).isInstanceOf(CommandResult.Refused.class);
        assertThat(IntStream.range(0, 4)
                        .mapToLong(index -> ledger.getSpendReport(index, 0).spentMicros()))
                .containsExactly(64 * PRICE, 0L, 0L, 0L);
    }

    @Test
    void holdbackTakesNoTopUpAfterASecondElection() {
        wallet.replica.onLeaderStop();
        live.leaseSlice(190 * PRICE, 1);
        wallet.startTerm();
        wallet.setBudget(230 * PRICE);
        runLiveCell(Duration.ofSeconds(3));

        wallet.startTerm();

        assertThat(exhaustBudget()).isEqualTo(30);
    }

    @Test
    void writeOffAmountFollowsNeitherReturnsNorTopUpsNorASnapshot() {
        wallet.replica.onLeaderStop();
        live.leaseSlice(190 * PRICE, 1);
        wallet.startTerm();
        lost.sendSwitchReport(List.of());
        runLiveCell(TICK);
        List<Grant> lostGrants = live.requestGrants(liveStream, 4);
        wallet.startTerm();
        live.sendSwitchReport(lostGrants);
        runLiveCell(Duration.ofSeconds(14));
        Ledger ledger = wallet.replica.getLedger();
        assertThat(ledger.computeWriteOffMicros(lost.lease)).isEqualTo(6 * PRICE);

        live.returnSlice(20 * PRICE);
        runLiveCell(TICK);
        wallet.setBudget(230 * PRICE);

        var reloaded = new Ledger(LedgerSnapshot.CODEC.decode(LedgerSnapshot.CODEC.encode(ledger.captureSnapshot())));
        assertThat(reloaded.computeWriteOffMicros(reloaded.getLeaseTable().findLease(lost.lease.getId())))
                .isEqualTo(6 * PRICE);
        assertThat(wallet.applyCommand(new AdminCommand.WriteOffLease(lost.lease.getId(), 6 * PRICE)))
                .isEqualTo(new CommandResult.WrittenOff(6 * PRICE));
        assertThat(wallet.getSpend().spentMicros()).isEqualTo(6 * PRICE);
    }

    @Test
    void writeOffsOfOneElectionTogetherTakeNoTopUp() {
        wallet.replica.onLeaderStop();
        WalletFixture.Gateway other = wallet.openLease("other", GrantMode.MEMORY);
        other.openStream("other-bidder");
        live.leaseSlice(190 * PRICE, 1);
        wallet.startTerm();
        List.of(lost, other).forEach(gateway -> gateway.sendSwitchReport(List.of()));
        runLiveCell(TICK);
        wallet.startTerm();
        runLiveCell(Duration.ofSeconds(22));
        wallet.setBudget(230 * PRICE);

        for (WalletFixture.Gateway gateway : List.of(lost, other)) {
            long expectedMicros = wallet.replica.getLedger().computeWriteOffMicros(gateway.lease);
            assertThat(wallet.applyCommand(new AdminCommand.WriteOffLease(gateway.lease.getId(), expectedMicros)))
                    .isEqualTo(new CommandResult.WrittenOff(expectedMicros));
        }

        assertThat(wallet.getSpend().availableMicros()).isEqualTo(30 * PRICE);
    }

    @Test
    void endedCampaignGetsNoGrant() {
        putCampaign("campaign", PRICE, 5);
        assertThat(exhaustBudget()).isZero();
    }

    @Test
    void refusalOfAnEndedCampaignHidesItInTheCell() {
        putCampaign("campaign", PRICE, 1);

        assertThat(exhaustBudget()).isZero();
        assertThat(live.connection.takeMessages(BudgetNotice.class).getLast().exhaustionChanges())
                .hasToString("[0=1]");
    }

    @Test
    void priceOfAnEarlierRevisionIsGrantedUpToTheBudget() {
        putCampaign("campaign", PRICE - 1, Long.MAX_VALUE);
        assertThat(exhaustBudget()).isEqualTo(200);
    }

    /** Returns the number of grants that the live cell gets. */
    private int exhaustBudget() {
        runLiveCell(TICK);
        int grantCount = 0;
        for (int batch = 0; batch < 25; batch++) {
            grantCount += live.requestGrants(liveStream, 10).size();
            runLiveCell(TICK);
            grantCount += live.takeGrants().size();
        }
        return grantCount;
    }

    private void runLiveCell(Duration duration) {
        for (long tick = 0; tick < duration.dividedBy(TICK); tick++) {
            live.sendSwitchReport(List.of());
            wallet.runFor(TICK);
            wallet.commitAll();
        }
    }

    private void putCampaign(String id, long priceMicros, long activeUntilMillis) {
        byte[] markup = (priceMicros + " " + activeUntilMillis).getBytes(StandardCharsets.UTF_8);
        var definition = new CampaignDefinition(id, priceMicros, priceMicros, activeUntilMillis, new byte[0], markup);
        wallet.applyCommand(new PutCampaigns(
                0, 0, List.of(new CampaignChange(definition, 200 * PRICE, CampaignChange.ANY_VERSION)), "test", 0));
    }
}
