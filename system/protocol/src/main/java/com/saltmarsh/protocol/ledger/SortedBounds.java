package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.PagedList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;

/** Updates the lists that have a bound for each stream or lease of the cluster's whole history. */
final class SortedBounds {
    private SortedBounds() {}

    /**
     * Returns the highest bound of each id, in {@code idOrder}. This runs on the wallet's event loop, so the result shares the
     * unchanged pages of {@code bounds}. Ids increase with time, which keeps insertions near the end.
     *
     * @param bounds in {@code idOrder}, with distinct ids
     */
    static <T> List<T> mergeBounds(List<T> bounds, List<T> changes, Comparator<T> idOrder, Comparator<T> valueOrder) {
        BinaryOperator<T> maximum = BinaryOperator.maxBy(valueOrder);
        PagedList<T> merged = PagedList.copyOf(bounds);
        List<T> insertions = new ArrayList<>();
        int firstInsertionIndex = bounds.size();
        for (T change : changes.stream().sorted(idOrder).toList()) {
            int index = Collections.binarySearch(merged, change, idOrder);
            if (index >= 0) {
                merged.set(index, maximum.apply(merged.get(index), change));
            } else if (!insertions.isEmpty() && idOrder.compare(insertions.getLast(), change) == 0) {
                insertions.add(maximum.apply(insertions.removeLast(), change));
            } else {
                insertions.add(change);
                firstInsertionIndex = Math.min(firstInsertionIndex, -index - 1);
            }
        }
        merged.addAll(insertions);
        merged.subList(firstInsertionIndex, merged.size()).sort(idOrder);
        // A copy owns no page, so several threads may copy it again.
        return PagedList.copyOf(merged);
    }
}
