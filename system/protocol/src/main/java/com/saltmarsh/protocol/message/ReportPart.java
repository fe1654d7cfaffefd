package com.saltmarsh.protocol.message;

import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import java.util.List;

/**
 * The position of a message's receipts in a recovery or log report. The leader asks for one part after another, so no
 * message or log entry grows with the report.
 *
 * @param remainingCount the number of receipts in later parts
 */
public record ReportPart(int firstIndex, int remainingCount) {
    /** A report of one part. */
    public static final ReportPart WHOLE = new ReportPart(0, 0);

    private static final int TARGET_BYTES = 512 << 10;
    private static final int MAX_BYTES_WITHOUT_IDS = 64;
    private static final int MAX_BYTES_PER_CHAR = 3;

    /** Returns the part of {@code receipts} that starts at {@code firstIndex}. */
    static ReportPart findPart(List<RecoveredReceipt> receipts, int firstIndex) {
        int startIndex = Math.clamp(firstIndex, 0, receipts.size());
        int endIndex = startIndex;
        for (long byteCount = 0; endIndex < receipts.size() && byteCount < TARGET_BYTES; endIndex++) {
            Receipt receipt = receipts.get(endIndex).receipt();
            byteCount += MAX_BYTES_WITHOUT_IDS
                    + (long) MAX_BYTES_PER_CHAR
                            * (receipt.requestId().length()
                                    + receipt.impressionId().length());
        }
        return new ReportPart(startIndex, receipts.size() - endIndex);
    }

    List<RecoveredReceipt> selectReceipts(List<RecoveredReceipt> receipts) {
        return List.copyOf(receipts.subList(firstIndex, receipts.size() - remainingCount));
    }

    public boolean isLast() {
        return remainingCount == 0;
    }
}
