package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.storage.ReceiptSummary;

/** Sums receipts by campaign. An adjustment counts toward presumed spend. */
final class ReceiptTotals {
    final LongColumn confirmedMicros = new LongColumn();
    final LongColumn presumedMicros = new LongColumn();
    long receiptCount;

    void addReceipt(Kind kind, Receipt receipt) {
        (kind == Kind.CONFIRMED ? confirmedMicros : presumedMicros).add(receipt.campaignIndex(), receipt.priceMicros());
        receiptCount++;
    }

    void addSummary(ReceiptSummary summary) {
        summary.rows().forEach(row -> confirmedMicros.add(row.campaignIndex(), row.confirmedMicros()));
        receiptCount += summary.receiptCount();
    }

    static Amounts toAmounts(LongColumn column) {
        var amounts = new Amounts();
        column.forEachNonZero(amounts::add);
        return amounts;
    }
}
