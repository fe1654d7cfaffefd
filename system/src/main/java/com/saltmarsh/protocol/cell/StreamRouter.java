package com.saltmarsh.protocol.cell;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the bidder for a request: the one with the lowest recent latency, and the same one for a batch of requests. */
final class StreamRouter {
    /** Requests that arrive together share one write to one bidder, up to this count. */
    private static final int MAX_BATCH_SIZE = 32;
    /** Bounds a bidder's memory and its recovery report while the wallet or the backup is unreachable. */
    private static final int MAX_RETAINED_OFFERS = 100_000;
    /** A bidder that is this many deadlines behind gets nothing, even if there is no other. */
    private static final int MAX_BACKLOG_DEADLINES = 5;

    /** With more unanswered requests than this, half a deadline is enough, because a new one would time out. */
    private static final int LONG_QUEUE_SIZE = 256;

    private final List<BidderStream> streams;
    private final long deadlineNanos;
    private @Nullable BidderStream batchStream;
    private int batchSize;

    StreamRouter(List<BidderStream> streams, long deadlineNanos) {
        this.streams = streams;
        this.deadlineNanos = deadlineNanos;
    }

    static boolean isRoutable(BidderStream stream) {
        return stream.state == BidderStream.State.READY
                && stream.unreported.countRetainedOffers() < MAX_RETAINED_OFFERS;
    }

    int countRoutableStreams() {
        return (int) streams.stream().filter(StreamRouter::isRoutable).count();
    }

    @Nullable
    BidderStream selectStream(long nowNanos) {
        if (batchStream == null || ++batchSize >= MAX_BATCH_SIZE || !isRoutable(batchStream)) {
            batchStream = findFastestStream(0, nowNanos);
            batchSize = 0;
        }
        return batchStream;
    }

    void decayLatencies() {
        streams.forEach(BidderStream::decayLatency);
    }

    void endBatch() {
        batchStream = null;
    }

    private boolean isSaturated(BidderStream stream, long nowNanos) {
        return stream.getBacklogNanos(nowNanos)
                > (stream.getDispatchCount() > LONG_QUEUE_SIZE
                        ? deadlineNanos / 2
                        : MAX_BACKLOG_DEADLINES * deadlineNanos);
    }

    /** An {@code excludedStreamId} of 0 excludes no stream. */
    @Nullable
    BidderStream findFastestStream(long excludedStreamId, long nowNanos) {
        BidderStream fastest = null;
        for (BidderStream stream : streams) {
            if (stream.id != excludedStreamId
                    && isRoutable(stream)
                    && !isSaturated(stream, nowNanos)
                    && (fastest == null
                            || stream.estimateLatencyNanos(nowNanos) < fastest.estimateLatencyNanos(nowNanos))) {
                fastest = stream;
            }
        }
        return fastest;
    }
}
