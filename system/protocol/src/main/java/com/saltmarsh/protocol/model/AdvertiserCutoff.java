package com.saltmarsh.protocol.model;

import java.util.Comparator;
import java.util.List;

/**
 * Divides all receipts into those before and those after a change of advertiser. Times decide only for the streams that
 * could bid during the change, so a later correction of ledger time moves no receipt across it.
 *
 * @param firstOpenId the id of the oldest open lease; all receipts of lower lease and stream ids precede the change
 * @param lastId the last lease or stream id that was issued; all receipts of higher ids follow the change
 * @param endMillis the receipts of the remaining ids precede the change if their time is earlier
 */
public record AdvertiserCutoff(long firstOpenId, long lastId, long endMillis) {
    /** The order of the changes. */
    public static final Comparator<AdvertiserCutoff> ORDER = Comparator.comparingLong(AdvertiserCutoff::lastId)
            .thenComparingLong(AdvertiserCutoff::firstOpenId)
            .thenComparingLong(AdvertiserCutoff::endMillis);

    /** Returns how many of {@code sortedCutoffs} precede {@code receipt}. */
    public static int countPassedCutoffs(List<AdvertiserCutoff> sortedCutoffs, Receipt receipt) {
        int lowCount = 0;
        int highCount = sortedCutoffs.size();
        while (lowCount < highCount) {
            int index = (lowCount + highCount) >>> 1;
            if (sortedCutoffs.get(index).followsReceipt(receipt)) {
                highCount = index;
            } else {
                lowCount = index + 1;
            }
        }
        return lowCount;
    }

    private boolean followsReceipt(Receipt receipt) {
        return receipt.streamId() < firstOpenId || (receipt.streamId() <= lastId && receipt.timeMillis() < endMillis);
    }
}
