package com.saltmarsh.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.model.DailyRow;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The ledger knows each day that a spend report has passed, so that no later receipt gets that day. */
class FinalDayApiTest extends ReceiptApiFixture {
    private static final long MIDNIGHT_MILLIS =
            (DailyRow.toEpochDay(getBidTime(0).toEpochMilli()) + 1L) * DailyRow.DAY_MILLIS;

    @Test
    void endsDayWithoutLeaseOnlyByLeadersClock() {
        recoverStream(List.of());
        receiptApi.publishDay();
        wallet.epochMillis = MIDNIGHT_MILLIS + 1000;
        assertThat(getAsOfMillis()).isEqualTo(MIDNIGHT_MILLIS - 1);

        receiptApi.publishDay();
        assertThat(getAsOfMillis()).isEqualTo(MIDNIGHT_MILLIS + 1000);
        wallet.epochMillis = MIDNIGHT_MILLIS - 20_000;
        assertThat(openLeaseAndGetMinReceiptMillis()).isEqualTo(MIDNIGHT_MILLIS);
    }

    @Test
    void keepsDayFinalThatEndedAfterRestoredBackup() throws Exception {
        byte[] bytes = createBackup();
        wallet.epochMillis = MIDNIGHT_MILLIS + 500;
        reportRange(11, 0);
        receiptApi.getRestoreRecorder().recordLeases();
        restoreBackup(bytes);
        wallet.restartLog();
        restartGateway();
        sendPost(FINISH_RESTORE, 200);

        wallet.epochMillis = MIDNIGHT_MILLIS - 20_000;
        assertThat(openLeaseAndGetMinReceiptMillis()).isEqualTo(MIDNIGHT_MILLIS);
    }

    private long getAsOfMillis() {
        return Instant.parse(
                        admin.getJson("/v1/campaigns/sale/spend").path("as_of").asText())
                .toEpochMilli();
    }

    private long openLeaseAndGetMinReceiptMillis() {
        openLease();
        Ledger ledger = wallet.readLedger(current -> current).join();
        return List.copyOf(ledger.getLeaseTable().getLeases()).getLast().getMinReceiptMillis();
    }
}
