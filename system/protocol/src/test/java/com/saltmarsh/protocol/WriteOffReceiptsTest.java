package com.saltmarsh.protocol;

import static com.saltmarsh.protocol.WalletFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand.WriteOffLease;
import com.saltmarsh.protocol.ledger.Command;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerStream;
import com.saltmarsh.protocol.message.BidderMessage.RecoveryReport;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.StreamRange;
import com.saltmarsh.protocol.message.CellMessage.SuccessorRequest;
import com.saltmarsh.protocol.message.ReportPart;
import com.saltmarsh.protocol.message.WitnessMessage.WitnessReport;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseState;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write-off keeps the receipts of reports that did not close their stream, and charges none of them twice. */
class WriteOffReceiptsTest {
    private static final long SLICE_MICROS = 10 * PRICE;

    private final WalletFixture wallet = new WalletFixture(100 * PRICE);
    private final Ledger ledger = wallet.replica.getLedger();
    private final WalletFixture.Gateway gateway = wallet.openLease("gateway", GrantMode.MEMORY, WitnessPolicy.DEFAULT);
    private final long leaseId = gateway.lease.getId();
    private final LedgerStream firstWitness = gateway.openStream("witness-1");
    private final LedgerStream secondWitness = gateway.openStream("witness-2");
    private final LedgerStream stream = openWitnessedStream();
    private final List<RecoveredReceipt> confirmed = WalletFixture.createReceipts(stream, Kind.CONFIRMED, 3);
    private final List<RecoveredReceipt> presumed = WalletFixture.createReceipts(stream, Kind.PRESUMED, 3);

    @BeforeEach
    void expireLease() {
        applyCommand(new LeaderCommand.FenceLease(leaseId));
        applyCommand(new LeaderCommand.MarkInDoubt(leaseId));
        applyCommand(new LeaderCommand.MarkExpired(leaseId));
    }

    @Test
    void keepsTheStagedPartsOfABiddersReport() {
        for (int index = 0; index < 2; index++) {
            applyCommand(new LeaderCommand.RecoverStream(
                    createReport(stream, confirmed.subList(index, index + 1), new ReportPart(index, 2 - index))));
        }
        writeOffLease();
        assertReceipts(confirmed.subList(0, 2));

        applyCommand(new LeaderCommand.RecoverStream(createReport(stream, confirmed, ReportPart.WHOLE)));
        assertReceipts(confirmed);
    }

    @Test
    void keepsTheReportOfASingleWitnessWithoutItsVoidOffers() {
        applyCommand(createWitnessCommand(firstWitness, 2, List.of(confirmed.get(0), presumed.get(2))));
        applyCommand(new LeaderCommand.RecoverFromWitness(
                new WitnessReport(0, createReport(secondWitness, presumed.subList(0, 2), new ReportPart(0, 1)))));
        writeOffLease();
        assertReceipts(List.of(confirmed.get(0), presumed.get(2)));
    }

    @Test
    void recordsWitnessReportsAfterTheWriteOffOnce() {
        writeOffLease();
        assertReceipts(List.of());

        List<RecoveredReceipt> firstReceipts = List.of(confirmed.get(0), presumed.get(1));
        for (int count = 0; count < 2; count++) {
            wallet.applyCommand(createWitnessCommand(firstWitness, 1, firstReceipts));
            assertReceipts(firstReceipts);
        }
        wallet.applyCommand(createWitnessCommand(secondWitness, 3, confirmed));
        assertReceipts(confirmed);
    }

    @Test
    void keepsReportedBidsThatAWitnessSendsBeforeOrAfterTheWriteOff() {
        reportFirstTwoBids();
        applyCommand(createWitnessCommand(firstWitness, 1, confirmed.subList(0, 1)));

        assertThat(wallet.applyCommand(new WriteOffLease(leaseId, 1))).isInstanceOf(CommandResult.Refused.class);
        assertThat(ledger.getRecoveredReceipts()).isEmpty();

        applyCommand(new WriteOffLease(leaseId, SLICE_MICROS - 2 * PRICE));
        assertThat(ledger.getRecoveredReceipts()).contains(confirmed.getFirst());

        applyCommand(createWitnessCommand(secondWitness, 3, confirmed.subList(1, 3)));
        assertThat(ledger.getRecoveredReceipts()).containsAll(confirmed);
        assertThat(wallet.getSpend().spentMicros()).isEqualTo(SLICE_MICROS);
        assertThat(wallet.getSpend().presumedMicros()).isEqualTo(SLICE_MICROS - 3 * PRICE);
    }

    @Test
    void keepsReportedBidsThatAWitnessSendsBeforeOrAfterACloseByTheLog() {
        reportFirstTwoBids();
        applyCommand(createWitnessCommand(firstWitness, 1, confirmed.subList(0, 1)));

        applyCommand(new LeaderCommand.RecoverLog(new LogReport(leaseId, LogOrigin.ORIGINAL, 100, 0, List.of())));
        assertThat(gateway.lease.getState()).isEqualTo(LeaseState.CLOSED);
        assertThat(ledger.getRecoveredReceipts()).containsExactly(confirmed.getFirst());

        applyCommand(createWitnessCommand(secondWitness, 2, confirmed.subList(1, 2)));
        assertThat(ledger.getRecoveredReceipts()).containsExactlyElementsOf(confirmed.subList(0, 2));
        assertThat(wallet.getSpend().spentMicros()).isEqualTo(2 * PRICE);
    }

    @Test
    void closeByTheLogChargesAWitnessesConfirmationInsteadOfPresumingIt() {
        applyCommand(createWitnessCommand(firstWitness, 1, List.of(confirmed.get(0), presumed.get(1))));

        applyCommand(new LeaderCommand.RecoverLog(
                new LogReport(leaseId, LogOrigin.ORIGINAL, 100, 0, presumed.subList(0, 1))));

        assertThat(ledger.getRecoveredReceipts()).containsExactly(confirmed.getFirst());
        assertThat(wallet.getSpend().spentMicros()).isEqualTo(PRICE);
        assertThat(wallet.getSpend().presumedMicros()).isZero();
    }

    private void reportFirstTwoBids() {
        var range = new StreamRange(
                stream.getId(), 0, 2, WalletFixture.createAmounts(2 * PRICE), new Amounts(), List.of(), false);
        var _ = gateway.createReport(1, 0, List.of(), List.of()); // openWitnessedStream used reportSequence=1.
        applyCommand(
                new LeaderCommand.ApplyReport(gateway.createReport(5, 0, List.of(range), List.of()), new Amounts()));
    }

    private LedgerStream openWitnessedStream() {
        long predecessorId = gateway.openStream("bidder").getId();
        var none = new Amounts();
        var report = new CellReport(
                leaseId,
                new CellProgress(1, 0, 1, 1, 0, 0, 0),
                CellPhase.SERVING,
                List.of(),
                none,
                none,
                none,
                0,
                List.of(),
                List.of(new SuccessorRequest(
                        predecessorId, List.of(firstWitness.getId(), secondWitness.getId()), /* isIdle= */ false)),
                0,
                0);
        applyCommand(new LeaderCommand.ApplyReport(report, WalletFixture.createAmounts(SLICE_MICROS)));
        return ledger.getLeaseTable().findOpenStream(gateway.lease.findSuccessorId(predecessorId));
    }

    private RecoveryReport createReport(LedgerStream sender, List<RecoveredReceipt> receipts, ReportPart part) {
        return new RecoveryReport(stream.getId(), sender.getBidder().incarnation(), 1, receipts, part);
    }

    private Command createWitnessCommand(LedgerStream witness, long decidedSequence, List<RecoveredReceipt> receipts) {
        return new LeaderCommand.RecoverFromWitness(
                new WitnessReport(decidedSequence, createReport(witness, receipts, ReportPart.WHOLE)));
    }

    private void writeOffLease() {
        assertThat(gateway.lease.getState()).isEqualTo(LeaseState.IN_DOUBT);
        assertThat(ledger.getRecoveredReceipts()).isEmpty();
        applyCommand(new WriteOffLease(leaseId, SLICE_MICROS));
    }

    private void applyCommand(Command command) {
        assertThat(wallet.applyCommand(command)).isNotInstanceOf(CommandResult.Refused.class);
    }

    private void assertReceipts(List<RecoveredReceipt> expected) {
        assertThat(ledger.getRecoveredReceipts())
                .filteredOn(recovered -> recovered.kind() != Kind.ADJUSTMENT)
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(wallet.getSpend().spentMicros()).isEqualTo(SLICE_MICROS);
        assertThat(sumMicros(ledger.getRecoveredReceipts().stream())).isEqualTo(SLICE_MICROS);
        assertThat(wallet.getSpend().presumedMicros())
                .isEqualTo(SLICE_MICROS
                        - sumMicros(expected.stream().filter(recovered -> recovered.kind() == Kind.CONFIRMED)));
    }

    private static long sumMicros(Stream<RecoveredReceipt> receipts) {
        return receipts.mapToLong(recovered -> recovered.receipt().priceMicros())
                .sum();
    }
}
