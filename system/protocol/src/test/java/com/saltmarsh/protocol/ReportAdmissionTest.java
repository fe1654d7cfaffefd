package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.BidderMessage.BidderPhase;
import com.saltmarsh.protocol.message.BidderMessage.BidderStatus;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryRequest;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import com.saltmarsh.protocol.message.CellMessage.GrantRequest;
import com.saltmarsh.protocol.message.CellMessage.PendingBatch;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.MessageCodec;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.Grant;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The leader's handling of invalid and large reports. */
class ReportAdmissionTest {
    private static final int OFFER_COUNT = 50_000;
    private static final long RAISED_PRICE = 2 * PRICE;
    private final WalletFixture wallet = new WalletFixture(2 * OFFER_COUNT * PRICE);
    private final WalletFixture.Gateway gateway = wallet.openLease("gateway", GrantMode.MEMORY);
    private final LedgerStream stream = gateway.openStream("bidder");
    private final RecordingConnection bidder = new RecordingConnection();

    @BeforeEach
    void connectNodes() {
        gateway.leaseSlice(OFFER_COUNT * PRICE, 1);
        wallet.startTerm();
        gateway.sendHello();
        sendMessage(
                bidder,
                new BidderStatus(
                        stream.getBidder(), BidderPhase.READY, stream.getId(), stream.getId(), List.of(), List.of()));
    }

    static List<Message> listInvalidMessages() {
        var none = new Amounts();
        Amounts excess = WalletFixture.createAmounts(OFFER_COUNT * PRICE + 1);
        return List.of(
                new CellReport(
                        1,
                        new CellProgress(2, 0, 1, 1, 0, 0, 0),
                        CellPhase.SERVING,
                        List.of(),
                        excess,
                        none,
                        none,
                        0,
                        List.of()),
                new GrantBatch(1, 1, List.of(new GrantRequest(2, 0, excess))),
                new PendingBatch(1, 1, List.of(new Receipt(2, 0, 99, PRICE, 0, "request", "1"))));
    }

    @ParameterizedTest
    @MethodSource("listInvalidMessages")
    void invalidMessageFencesItsLeaseAndMovesNoMoney(Message message) {
        sendMessage(gateway.connection, message);
        assertThat(gateway.lease.getState()).isEqualTo(LeaseState.FENCED);
        assertThat(wallet.events).contains(Event.INVALID_REPORT);
        assertThat(wallet.getSpend().leasedMicros()).isEqualTo(OFFER_COUNT * PRICE);
    }

    static List<Message> listMessagesWithRaisedPrice() {
        var none = new Amounts();
        return List.of(
                new CellReport(
                        1,
                        new CellProgress(2, 0, 1, 1, 0, 0, 0),
                        CellPhase.SERVING,
                        List.of(),
                        none,
                        none,
                        none,
                        0,
                        List.of(new Grant(2, 0, 0, RAISED_PRICE))),
                new GrantBatch(1, 1, List.of(new GrantRequest(2, 0, WalletFixture.createAmounts(RAISED_PRICE)))),
                new PendingBatch(1, 1, List.of(new Receipt(2, 0, 0, RAISED_PRICE, 0, "request", "1"))));
    }

    @ParameterizedTest
    @MethodSource("listMessagesWithRaisedPrice")
    void priceThatTheLeaderHasNotAppliedYetRaisesNoAlarm(Message message) {
        wallet.replica.onMessage(gateway.connection, message);
        applyRaisedPrice();
        assertThat(wallet.events).doesNotContain(Event.INVALID_REPORT);
        assertThat(gateway.lease.getState()).isEqualTo(LeaseState.OPEN);
        assertThat(gateway.connection.takeMessages(ReportReply.class)).hasSize(message instanceof CellReport ? 1 : 0);
    }

    @ParameterizedTest
    @MethodSource("listMessagesWithRaisedPrice")
    void priceThatWasNeverCommittedRaisesAnAlarmOnlyAfterACommit(Message message) {
        wallet.replica.onMessage(gateway.connection, message);
        assertThat(wallet.events).as("a deposed leader commits nothing").doesNotContain(Event.INVALID_REPORT);
        wallet.commitAll();
        assertThat(wallet.events).contains(Event.INVALID_REPORT);
        assertThat(gateway.lease.getState()).isEqualTo(LeaseState.FENCED);
    }

    @Test
    void recoveryReportWithAPriceThatTheLeaderHasNotAppliedYetIsCharged() {
        wallet.runFor(Timeouts.DEFAULT.leaseTtl());
        wallet.commitAll();
        var receipt = new Receipt(stream.getId(), 0, 0, RAISED_PRICE, 0, "request", "1");
        wallet.replica.onMessage(
                bidder,
                new RecoveryReport(
                        stream.getId(),
                        stream.getBidder().incarnation(),
                        1,
                        List.of(new RecoveredReceipt(Kind.CONFIRMED, receipt))));
        applyRaisedPrice();
        assertThat(wallet.events).doesNotContain(Event.INVALID_REPORT);
        assertThat(wallet.getSpend().spentMicros()).isEqualTo(RAISED_PRICE);
    }

    /** Applies an edit that precedes the leader's uncommitted commands in the log, and then those commands. */
    private void applyRaisedPrice() {
        wallet.putCampaign(2 * OFFER_COUNT * PRICE, RAISED_PRICE);
        wallet.commitAll();
    }

    @Test
    void largeRecoveryReportIsChargedOnceAlthoughEveryPartRepeats() {
        recoverStream(OFFER_COUNT - 1);
        assertThat(gateway.lease.getState()).isEqualTo(LeaseState.CLOSED);
        assertThat(wallet.getSpend().spentMicros()).isEqualTo((OFFER_COUNT - 1) * PRICE);
    }

    @Test
    void recoveryReportAboveTheHoldingChargesNothing() {
        recoverStream(OFFER_COUNT + 1);
        assertThat(wallet.events).contains(Event.INVALID_REPORT);
        assertThat(wallet.getSpend().spentMicros()).isZero();
    }

    private void recoverStream(int offerCount) {
        wallet.runFor(Timeouts.DEFAULT.leaseTtl());
        wallet.commitAll();
        wallet.runFor(Duration.ofMillis(20));
        var report = new RecoveryReport(
                stream.getId(),
                stream.getBidder().incarnation(),
                1,
                WalletFixture.createReceipts(stream, Kind.CONFIRMED, offerCount));
        sendMessage(bidder, report.createPart(offerCount - 1));
        assertThat(gateway.lease.getState())
                .as("a last part alone closes nothing")
                .isEqualTo(LeaseState.FENCED);
        for (var requests = bidder.takeMessages(RecoveryRequest.class);
                !requests.isEmpty();
                requests = bidder.takeMessages(RecoveryRequest.class)) {
            RecoveryReport part = report.createPart(requests.getFirst().firstIndex());
            assertThat(MessageCodec.INSTANCE.encode(part).length).isLessThan(512 << 10);
            sendMessage(bidder, part);
            sendMessage(bidder, part);
        }
    }

    private void sendMessage(Connection connection, Message message) {
        wallet.replica.onMessage(connection, message);
        wallet.commitAll();
    }
}
