package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.receipt.finance.RecordedDays;
import com.saltmarsh.receipt.finance.RestoreTable;
import com.saltmarsh.receipt.replication.StoreClients;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies the {@link RecordedDays} to the gateways. Thread-safe. */
final class ClosedDayRecorder {
    private final LedgerClient ledgerClient;
    private final TableCopier copier;

    /** Kept until another day is closed, so that a gateway that has it is not sent each later rollup. */
    private @Nullable RestoreTable table;

    private int tableOpenDay;
    private long tableRestoreId;

    ClosedDayRecorder(LedgerClient ledgerClient, Supplier<StoreClients> clientFactory) {
        this.ledgerClient = ledgerClient;
        copier = new TableCopier(clientFactory);
    }

    /** Returns whether a gateway has stored the closed days of {@code ledger}, a private copy. */
    boolean copyTable(LedgerView ledger) throws InterruptedException {
        return GatewayRecorder.isRecordable(ledger)
                && copier.copyTable(getTable(ledger), ledger) == TableCopier.Result.STORED;
    }

    private synchronized RestoreTable getTable(LedgerView ledger) {
        int firstOpenDay = ledger.getDailySpend().closedDays().firstOpenDay();
        long restoreId = ledger.getLeaseTable().getRestoreId();
        if (table == null || firstOpenDay != tableOpenDay || restoreId != tableRestoreId) {
            table = RecordedDays.createTable(ledger, ledgerClient.getHistory()::readDaySegment);
            tableOpenDay = firstOpenDay;
            tableRestoreId = restoreId;
        }
        return table;
    }
}
