package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.util.Locale;

/** The fields of an exported receipt that its {@link ExportDigest} covers. An id that does not apply is empty. */
public record ExportRow(
        String bidId,
        String campaignId,
        String requestId,
        String impressionId,
        long priceMicros,
        long timeMillis,
        Kind kind,
        String adjustmentId) {
    public static ExportRow of(Kind kind, Receipt receipt, String campaignId) {
        boolean isAdjustment = kind == Kind.ADJUSTMENT;
        return new ExportRow(
                isAdjustment ? "" : receipt.formatBidId(),
                campaignId,
                receipt.requestId(),
                receipt.impressionId(),
                receipt.priceMicros(),
                receipt.timeMillis(),
                kind,
                isAdjustment ? formatAdjustmentId(receipt) : "");
    }

    /** An adjustment has the id of its lease as its stream id. */
    public static String formatAdjustmentId(Receipt adjustment) {
        return "adjustment-" + adjustment.streamId() + "-" + adjustment.sequence();
    }

    String formatStatus() {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
