package com.saltmarsh.raft;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Prefers the follower that has been reachable longest as the next leader, because a new process runs cold code. Thread-safe. */
final class SuccessorSelector {
    /** No entry commits until the successor has caught up. */
    private static final long MAX_LAG_ENTRIES = 1_000;

    /** In the order in which the peers became reachable. */
    private final Map<String, Long> lastIndexesByAddress = new LinkedHashMap<>();

    /** Takes the last log index of each peer that answered a probe. */
    synchronized void recordProbe(Map<String, Long> probedIndexes) {
        lastIndexesByAddress.keySet().retainAll(probedIndexes.keySet());
        lastIndexesByAddress.putAll(probedIndexes);
    }

    /** Returns the addresses of the peers that do not lag behind the others, the preferred one first. */
    synchronized List<String> listSuccessors() {
        long maxIndex = lastIndexesByAddress.values().stream().reduce(0L, Math::max);
        return lastIndexesByAddress.entrySet().stream()
                .filter(peer -> maxIndex - peer.getValue() <= MAX_LAG_ENTRIES)
                .map(Map.Entry::getKey)
                .toList();
    }
}
