package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The union of what any reporters have sent about one stream of a fenced lease, which is charged when the stream closes.
 * Each offer counts once, and a known outcome replaces its presumed candidates, so parts may repeat in any order.
 */
final class StagedReceipts {
    private final Map<Long, List<RecoveredReceipt>> bySequence = new TreeMap<>();

    StagedReceipts(List<RecoveredReceipt> receipts) {
        receipts.forEach(this::addReceipt);
    }

    void addReceipt(RecoveredReceipt recovered) {
        List<RecoveredReceipt> candidates =
                bySequence.computeIfAbsent(recovered.receipt().sequence(), _ -> new ArrayList<>(1));
        if (recovered.kind() == Kind.CONFIRMED) {
            candidates.clear();
        }
        if (candidates.stream().noneMatch(known -> isCoveredBy(recovered.receipt(), known))) {
            candidates.add(recovered);
        }
    }

    List<RecoveredReceipt> listReceipts() {
        return bySequence.values().stream().flatMap(List::stream).toList();
    }

    private static boolean isCoveredBy(Receipt receipt, RecoveredReceipt known) {
        return known.kind() == Kind.CONFIRMED
                || (known.receipt().campaignIndex() == receipt.campaignIndex()
                        && known.receipt().priceMicros() == receipt.priceMicros());
    }
}
