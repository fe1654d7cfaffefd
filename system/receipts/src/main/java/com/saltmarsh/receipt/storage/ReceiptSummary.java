package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.model.DailyRow;
import java.util.List;

/**
 * The aggregate of some sent bids of one log.
 *
 * @param firstPosition the lowest position of their receipts
 * @param bounds for each stream, the smallest range that contains its bids
 */
public record ReceiptSummary(long receiptCount, List<DailyRow> rows, long firstPosition, List<SequenceRange> bounds) {}
