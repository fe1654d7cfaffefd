package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.AdminCommand.ConfirmLog;
import com.saltmarsh.protocol.ledger.AdminCommand.RegisterNode;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand.RecoverLog;
import com.saltmarsh.protocol.ledger.LeaderCommand.RecoverStream;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.CrashedBidders;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The wallet's part of the recovery rules. A gateway has crashed and restarted, with ten prices and two streams. */
class WalletRecoveryTest {
    private static final long REPORTED_POSITION = 20;
    private static final Duration SEVERAL_TICKS = Duration.ofMillis(50);

    private final WalletFixture wallet = new WalletFixture(1000 * PRICE);
    private final WalletFixture.Gateway crashed = wallet.openLease("gateway", GrantMode.COMMITTED);
    private final LedgerStream first = crashed.openStream("first");
    private final LedgerStream second = crashed.openStream("second");
    private WalletFixture.Gateway restarted;

    @BeforeEach
    void restartGateway() {
        crashed.leaseSlice(10 * PRICE, REPORTED_POSITION);
        restarted = wallet.openLease("gateway", GrantMode.COMMITTED);
    }

    @Test
    void moneyReturnsOnlyWhenEveryStreamIsClosed() {
        wallet.recoverStream(first, Kind.CONFIRMED, 1);
        assertThat(wallet.getSpend().availableMicros()).isEqualTo(990 * PRICE);

        wallet.recoverStream(second, Kind.CONFIRMED, 2);
        assertThat(wallet.getSpend().availableMicros()).isEqualTo(997 * PRICE);
    }

    @Test
    void expiryPutsMoneyInDoubtAndReleasesNothing() {
        wallet.startTerm();
        wallet.runFor(Duration.ofMinutes(1));
        wallet.commitAll();

        assertThat(wallet.getSpend().inDoubtMicros()).isEqualTo(10 * PRICE);
    }

    @Test
    void rule1RestartedBidderIsNotAskedForItsPredecessorsOffers() {
        wallet.startTerm();
        RecordingConnection successor = wallet.restartBidder("first");
        wallet.runFor(SEVERAL_TICKS);

        assertThat(successor.takeMessages(RecoveryRequest.class)).isEmpty();
    }

    @Test
    void rule1ReportOfAnotherIncarnationClosesNothing() {
        wallet.recoverStream(second, Kind.CONFIRMED, 0);
        var report = new RecoveryReport(first.getId(), first.getBidder().incarnation() + 100, 0, List.of());

        assertThat(wallet.applyCommand(new RecoverStream(report))).isInstanceOf(CommandResult.Refused.class);
        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(10 * PRICE);
    }

    @Test
    void rule3PresumedSpendOfAllStreamsIsLimitedToTheCellsHolding() {
        wallet.recoverStream(first, Kind.PRESUMED, 7);
        wallet.recoverStream(second, Kind.PRESUMED, 7);

        assertThat(wallet.getSpend().spentMicros()).isEqualTo(10 * PRICE);
        assertThat(wallet.getSpend().presumedMicros()).isEqualTo(10 * PRICE);
    }

    @Test
    void rule3ConfirmedSpendAboveTheLimitConvertsPresumedSpend() {
        wallet.recoverStream(first, Kind.PRESUMED, 9);
        wallet.recoverStream(second, Kind.CONFIRMED, 4);

        assertThat(wallet.getSpend().spentMicros()).isEqualTo(10 * PRICE);
        assertThat(wallet.getSpend().presumedMicros()).isEqualTo(6 * PRICE);
    }

    @Test
    void reportStaysStaleWhenPresumedSpendEmptiesALeaseWithAnOpenStream() {
        wallet.recoverStream(first, Kind.PRESUMED, 10);
        assertThat(wallet.getSpend().asOfMillis()).isEqualTo(WalletFixture.OPEN_MILLIS);

        wallet.recoverStream(second, Kind.CONFIRMED, 1);
        assertThat(wallet.getSpend().asOfMillis()).isGreaterThan(WalletFixture.OPEN_MILLIS);
    }

    @Test
    void rule5LogIsRequestedOnceEveryBidderHasASuccessor() {
        connectRestartedGateway();
        wallet.restartBidder("first");
        wallet.runFor(SEVERAL_TICKS);
        assertThat(restarted.connection.takeMessages(LogRequest.class)).isEmpty();

        wallet.restartBidder("second");
        wallet.runFor(SEVERAL_TICKS);
        assertThat(restarted.connection.takeMessages(LogRequest.class)).hasSize(1);
    }

    @Test
    void rule5CrashReportOfAConnectedBidderCountsOnlyOnceItIsSilent() {
        connectRestartedGateway();
        wallet.replica.onMessage(
                new RecordingConnection(),
                new BidderStatus(first.getBidder(), BidderPhase.STARTING, 0, 0, List.of(), List.of()));
        reportCrashes(first.getBidder().incarnation(), second.getBidder().incarnation());
        assertThat(restarted.connection.takeMessages(LogRequest.class)).isEmpty();

        wallet.runFor(Timeouts.DEFAULT.streamTimeout());
        assertThat(restarted.connection.takeMessages(LogRequest.class)).hasSize(1);
    }

    @Test
    void rule5LogIsRequestedOnceEveryBiddersIncarnationIsReportedAsCrashed() {
        connectRestartedGateway();
        reportCrashes(first.getBidder().incarnation(), second.getBidder().incarnation() + 100);
        assertThat(restarted.connection.takeMessages(LogRequest.class)).isEmpty();

        reportCrashes(second.getBidder().incarnation());
        assertThat(restarted.connection.takeMessages(LogRequest.class)).hasSize(1);
    }

    @Test
    void rule5LogIsRequestedOnceTheBiddersHaveBeenSilentForALease() {
        connectRestartedGateway();
        wallet.runFor(Timeouts.DEFAULT.leaseTtl().minus(SEVERAL_TICKS));
        assertThat(restarted.connection.takeMessages(LogRequest.class)).isEmpty();

        wallet.runFor(SEVERAL_TICKS);
        assertThat(restarted.connection.takeMessages(LogRequest.class)).hasSize(1);
    }

    @Test
    void rule5CompleteOriginalLogClosesTheLeaseAndPresumesReceiptsWithoutAnOutcome() {
        assertThat(recoverLog(LogOrigin.ORIGINAL, REPORTED_POSITION, 0)).isEqualTo(LeaseState.CLOSED);
        assertThat(wallet.getSpend().presumedMicros()).isEqualTo(PRICE);
        assertThat(wallet.getSpend().availableMicros()).isEqualTo(999 * PRICE);
    }

    @Test
    void rule5LogMustReachThePositionsThatTheWalletTheBackupAndTheBiddersKnow() {
        assertThat(recoverLog(LogOrigin.ORIGINAL, REPORTED_POSITION - 1, 0)).isEqualTo(LeaseState.FENCED);
        assertThat(recoverLog(LogOrigin.ORIGINAL, 24, 25)).isEqualTo(LeaseState.FENCED);

        wallet.applyCommand(new RecoverStream(
                new RecoveryReport(second.getId(), second.getBidder().incarnation(), 30, List.of())));
        assertThat(recoverLog(LogOrigin.ORIGINAL, 29, 25)).isEqualTo(LeaseState.FENCED);
        assertThat(recoverLog(LogOrigin.ORIGINAL, 30, 25)).isEqualTo(LeaseState.CLOSED);
    }

    @Test
    void rule5CopiedLogNeedsConfirmationAndItsOpeningRecord() {
        assertThat(recoverLog(LogOrigin.COPY, REPORTED_POSITION, 0)).isEqualTo(LeaseState.FENCED);

        wallet.applyCommand(new ConfirmLog(crashed.lease.getId()));
        assertThat(recoverLog(LogOrigin.UNUSABLE, REPORTED_POSITION, 0)).isEqualTo(LeaseState.FENCED);
        assertThat(recoverLog(LogOrigin.COPY, REPORTED_POSITION, 0)).isEqualTo(LeaseState.CLOSED);
    }

    @Test
    void returningBidderRevealsThatTheLogLostSyncedWrites() {
        assertThat(recoverLog(LogOrigin.ORIGINAL, REPORTED_POSITION, 0)).isEqualTo(LeaseState.CLOSED);
        wallet.applyCommand(new RecoverStream(
                new RecoveryReport(first.getId(), first.getBidder().incarnation(), REPORTED_POSITION + 1, List.of())));

        assertThat(wallet.events).contains(Event.LOG_LOST_WRITES);
    }

    private void reportCrashes(Long... incarnations) {
        wallet.replica.onMessage(new RecordingConnection(), new CrashedBidders(List.of(incarnations)));
        wallet.runFor(SEVERAL_TICKS.multipliedBy(2));
    }

    private void connectRestartedGateway() {
        wallet.applyCommand(new RegisterNode(new NodeInfo(Role.WALLET, "wallet", 0, "wallet", "", "wallet", "")));
        wallet.startTerm();
        restarted.sendHello();
    }

    private LeaseState recoverLog(LogOrigin origin, long logPosition, long backupPosition) {
        wallet.applyCommand(new RecoverLog(new LogReport(
                crashed.lease.getId(),
                origin,
                logPosition,
                backupPosition,
                WalletFixture.createReceipts(first, Kind.PRESUMED, 1))));
        return crashed.lease.getState();
    }
}
