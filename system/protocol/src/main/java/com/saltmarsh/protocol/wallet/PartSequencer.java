package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.message.ReportPart;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;

/** Admits a part of a report only if every earlier part from the same connection is committed. */
final class PartSequencer {
    private final Map<Object, Integer> committedCounts = new HashMap<>();

    boolean isContiguous(Object reportKey, ReportPart part) {
        return part.firstIndex() <= committedCounts.getOrDefault(reportKey, 0);
    }

    /** Gives {@code requester} the first index of the next part, unless the report has ended or this part is a repeat. */
    void onResult(Object reportKey, ReportPart part, int receiptCount, CommandResult result, IntConsumer requester) {
        int endIndex = part.firstIndex() + receiptCount;
        if (part.isLast() || result instanceof CommandResult.Refused) {
            committedCounts.remove(reportKey);
        } else if (endIndex > committedCounts.getOrDefault(reportKey, 0)) {
            committedCounts.put(reportKey, endIndex);
            requester.accept(endIndex);
        }
    }
}
