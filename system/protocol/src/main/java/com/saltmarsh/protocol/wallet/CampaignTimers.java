package com.saltmarsh.protocol.wallet;

import it.unimi.dsi.fastutil.longs.LongHeapIndirectPriorityQueue;
import java.util.Arrays;

/** At most one timer for each campaign, ordered by due time. */
final class CampaignTimers {
    private long[] dueMillis = {};
    private LongHeapIndirectPriorityQueue queue = new LongHeapIndirectPriorityQueue(dueMillis);

    /** Replaces the campaign's timer. */
    void setTimer(int campaignIndex, long epochMillis) {
        if (campaignIndex >= dueMillis.length) {
            dueMillis = Arrays.copyOf(dueMillis, 2 * campaignIndex + 16);
            var grown = new LongHeapIndirectPriorityQueue(dueMillis);
            while (!queue.isEmpty()) {
                grown.enqueue(queue.dequeue());
            }
            queue = grown;
        }
        dueMillis[campaignIndex] = epochMillis;
        if (queue.contains(campaignIndex)) {
            queue.changed(campaignIndex);
        } else {
            queue.enqueue(campaignIndex);
        }
    }

    void cancelTimer(int campaignIndex) {
        if (campaignIndex < dueMillis.length) {
            queue.remove(campaignIndex);
        }
    }

    boolean hasDueTimer(long epochMillis) {
        return !queue.isEmpty() && dueMillis[queue.first()] <= epochMillis;
    }

    /** Returns the index of the campaign whose timer is due first. */
    int removeFirstTimer() {
        return queue.dequeue();
    }
}
