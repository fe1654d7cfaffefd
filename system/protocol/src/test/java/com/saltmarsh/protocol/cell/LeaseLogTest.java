package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.LedgerClock;
import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.model.Receipt;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class LeaseLogTest {
    private static final Receipt RECEIPT = new Receipt(1, 0, 0, 1000, 0, "request", "1");

    private long position = 1;
    private int syncCount;

    @Test
    void syncsOutcomesAloneOnlyAfterATickWithoutASync() {
        var receiptLog = (ReceiptLog) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ReceiptLog.class}, (_, method, _) -> {
                    syncCount += method.getName().equals("requestSync") ? 1 : 0;
                    return method.getName().startsWith("append") ? ++position : null;
                });
        var log = new LeaseLog(1, receiptLog, new Ticker(new ManualClock()), new LedgerClock(new ManualClock()));
        log.appendReceipt(RECEIPT);
        log.requestSync(/* ticked= */ false);
        log.appendOutcome(RECEIPT, /* sent= */ true);

        log.requestSync(/* ticked= */ false);
        log.requestSync(/* ticked= */ true);
        assertThat(syncCount).isOne();

        log.requestSync(/* ticked= */ true);
        assertThat(syncCount).isEqualTo(2);
    }
}
