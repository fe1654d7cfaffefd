package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.Extent;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What each reachable receipt store held when it was asked. */
public record Inventory(Map<NodeInfo, List<Extent>> extentsByStore, List<NodeInfo> unreachableStores) {
    /** Returns the highest position of each log, by lease id. */
    public NavigableMap<Long, Long> findLastPositions() {
        NavigableMap<Long, Long> positions = new TreeMap<>();
        extentsByStore.values().stream()
                .flatMap(List::stream)
                .forEach(extent -> positions.merge(extent.leaseId(), extent.lastPosition(), Math::max));
        return positions;
    }
}
