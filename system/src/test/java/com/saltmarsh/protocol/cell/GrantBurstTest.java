package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.CellMessage.GrantBatch;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order of receipts and grants while most offers need a grant. */
class GrantBurstTest extends PipelineFixture {
    @BeforeEach
    void startBurst() {
        while (!grants.hasGrantBurst()) {
            wallet.reserve.recordOffer(true);
        }
    }

    @Test
    void requestsTheGrantAfterTheSyncAndBidsWithoutAnother() {
        receiveOffer();
        advanceMillis(1);
        assertThat(leader.takeMessages(GrantBatch.class)).isEmpty();

        finishSync();
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
        assertThat(answers).isEmpty();

        receiveGrant(WINNER);
        assertThat(answers).containsExactly("bid 0");
        assertThat(logRecords).containsExactly("receipt 0", "sent");
    }

    @Test
    void requestsAGrantWithinATmaxFarBelowTheDeadline() {
        tmaxMillis = 1;
        receiveOffer();
        finishSync();
        receiveGrant(WINNER);

        assertThat(answers).containsExactly("bid 0");
    }

    @Test
    void storesAnotherReceiptBeforeTheRunnerUpBids() {
        receiveOffer();
        finishSync();
        receiveGrant(RUNNER_UP);
        assertThat(answers).isEmpty();

        finishSync();
        assertThat(answers).containsExactly("bid 1");
        assertThat(logRecords).containsExactly("receipt 0", "void", "receipt 1", "sent");
    }

    @Test
    void requestsTheGrantOnceWhenTheSyncIsOverdue() {
        receiveOffer();
        advanceMillis(5);
        assertThat(leader.takeMessages(GrantBatch.class)).isEmpty();
        advanceMillis(1);
        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);

        advanceMillis(2);
        finishSync();
        receiveGrant(WINNER);

        assertThat(leader.takeMessages(GrantBatch.class)).isEmpty();
        assertThat(answers).containsExactly("bid 0");
    }

    @Test
    void requestsADueGrantBehindARequestWithAnEarlierCutoff() {
        receiveOffer();
        advanceMillis(5);
        tmaxMillis = 3;
        receiveOffer();

        advanceMillis(1);

        assertThat(leader.takeMessages(GrantBatch.class)).hasSize(1);
    }

    @Test
    void usesAnUnusedGrantThatArrivedDuringTheSync() {
        receiveOffer();
        unusedGrants.addGrant(stream.addOffer(createOffer()), WINNER, PRICE);

        finishSync();

        assertThat(leader.takeMessages(GrantBatch.class)).isEmpty();
        assertThat(answers).containsExactly("bid 0");
    }

    @ParameterizedTest
    @CsvSource({"0, bid 0", "1, budget"})
    void awaitsTheGrantUntilTheCutoff(int reservedCampaignIndex, String expectedAnswer) {
        wallet.creditAccount(wallet.getAccount(reservedCampaignIndex), PRICE);
        receiveOffer();
        finishSync();
        clock.advanceTime(Duration.ofNanos(8_999_000));
        advanceMillis(0);
        assertThat(answers).isEmpty();

        clock.advanceTime(Duration.ofNanos(1000));
        advanceMillis(0);
        assertThat(answers).containsExactly(expectedAnswer);
    }

    @Test
    void fundsTheRunnerUpOnceTheWalletIsSilentForADeadline() {
        wallet.creditAccount(wallet.getAccount(RUNNER_UP), PRICE);
        for (int count = 0; count < 2; count++) {
            receiveOffer();
            finishSync();
            clock.advanceTime(Duration.ofNanos(8_600_000));
            advanceMillis(0);
        }
        finishSync();

        assertThat(answers).containsExactly("budget", "bid 1");
    }

    @Test
    void delaysTheReportUntilUnusedGrantsAreSpent() {
        unusedGrants.addGrant(stream.addOffer(createOffer()), WINNER, PRICE);
        clock.advanceTime(Duration.ofMillis(25));
        assertThat(reporter.sendReportIfDue(CellPhase.SERVING, 0, clock.getNanos()))
                .isEqualTo(15_000_000);

        leader.takeMessages(CellReport.class);
        receiveOffer();
        wallet.queueUrgentRefill(wallet.getAccount(WINNER));
        reporter.sendReportIfDue(CellPhase.SERVING, 0, clock.getNanos());
        assertThat(leader.takeMessages(CellReport.class)).hasSize(1);
    }
}
