package com.saltmarsh.node.gateway.http;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the incomplete request bodies of one event loop. When they exceed the limit, the oldest are evicted, so a
 * stalled upload never keeps out a new one.
 */
final class BodyMemory {
    /** The limit of all event loops together. */
    static final int MAX_BYTES = 64 << 20;

    /** The holder of one incomplete body. */
    interface Holder {
        void evictBody();
    }

    private final SequencedMap<Holder, Integer> bytesByHolder = new LinkedHashMap<>();
    private final int maxBytes;
    private int totalBytes;

    BodyMemory(int loopCount) {
        maxBytes = MAX_BYTES / loopCount;
    }

    /** May evict any holder, including {@code holder}. */
    void addBytes(Holder holder, int byteCount) {
        bytesByHolder.merge(holder, byteCount, Integer::sum);
        totalBytes += byteCount;
        while (totalBytes > maxBytes) {
            Map.Entry<Holder, Integer> oldest = bytesByHolder.pollFirstEntry();
            totalBytes -= oldest.getValue();
            oldest.getKey().evictBody();
        }
    }

    void releaseBytes(Holder holder) {
        Integer byteCount = bytesByHolder.remove(holder);
        if (byteCount != null) {
            totalBytes -= byteCount;
        }
    }
}
