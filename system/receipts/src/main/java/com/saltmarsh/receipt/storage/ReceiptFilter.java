package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.Receipt;

/** Selects the receipts of a time range, for one campaign or for {@link #ANY_CAMPAIGN}. */
public record ReceiptFilter(TimeRange timeRange, int campaignIndex) {
    public static final int ANY_CAMPAIGN = -1;
    public static final ReceiptFilter ALL = new ReceiptFilter(TimeRange.ALL, ANY_CAMPAIGN);

    public static ReceiptFilter ofTimes(long fromMillis, long toMillis) {
        return new ReceiptFilter(new TimeRange(fromMillis, toMillis), ANY_CAMPAIGN);
    }

    public boolean matchesReceipt(Receipt receipt) {
        return (campaignIndex == ANY_CAMPAIGN || campaignIndex == receipt.campaignIndex())
                && timeRange.containsTime(receipt.timeMillis());
    }
}
