package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sends items to the wallet in numbered batches, on average at most one new batch per interval. */
final class WalletBatcher<T> {
    static final long MIN_INTERVAL_NANOS = 1_000_000;

    /** Creates the message of one batch. */
    interface Encoder<T> {
        Message createMessage(long batchId, List<T> items);
    }

    private record Batch<T>(long sendNanos, List<T> items) {}

    private final WalletLink wallet;
    private final Encoder<T> encoder;
    private final SendPacer pacer;
    private final long timeoutNanos;
    private final NavigableMap<Long, Batch<T>> unanswered = new TreeMap<>();
    private List<T> queued = new ArrayList<>();
    private long lastBatchId;

    WalletBatcher(WalletLink wallet, long intervalNanos, long timeoutNanos, Encoder<T> encoder) {
        this.wallet = wallet;
        this.pacer = new SendPacer(Math.max(MIN_INTERVAL_NANOS, intervalNanos), /* burstSize= */ 1);
        this.timeoutNanos = timeoutNanos;
        this.encoder = encoder;
    }

    void addItem(T item) {
        queued.add(item);
    }

    /** Returns the items of an answered batch, or none if it has timed out. */
    List<T> takeBatch(long batchId) {
        Batch<T> batch = unanswered.remove(batchId);
        return batch == null ? List.of() : batch.items();
    }

    /** Returns the age of the oldest unanswered batch. */
    private long getWaitNanos(long nowNanos) {
        return unanswered.isEmpty()
                ? 0
                : nowNanos - unanswered.firstEntry().getValue().sendNanos();
    }

    /** Repeats each unanswered batch that has not timed out. The batches must be idempotent. */
    void resendBatches(long nowNanos) {
        unanswered.forEach((batchId, batch) -> {
            if (nowNanos - batch.sendNanos() <= timeoutNanos) {
                wallet.send(encoder.createMessage(batchId, batch.items()));
            }
        });
    }

    /** Returns the delay until the next batch is due. */
    long sendBatchIfDue(long nowNanos) {
        if (queued.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long delayNanos = pacer.getDelayNanos(nowNanos);
        if (delayNanos > 0) {
            return delayNanos;
        }
        while (getWaitNanos(nowNanos) > timeoutNanos) {
            unanswered.pollFirstEntry();
        }
        pacer.recordSend(nowNanos);
        unanswered.put(++lastBatchId, new Batch<>(nowNanos, queued));
        wallet.send(encoder.createMessage(lastBatchId, queued));
        queued = new ArrayList<>();
        return Long.MAX_VALUE;
    }
}
