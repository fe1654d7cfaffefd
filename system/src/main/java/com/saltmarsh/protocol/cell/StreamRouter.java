package com.saltmarsh.protocol.cell;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the bidder for a request: the faster of the next two in turn, and the same one for a batch of requests. */
final class StreamRouter {
    /** Requests that arrive together share one write to one bidder, up to this count. */
    private static final int MAX_BATCH_SIZE = 32;
    /** Bounds a bidder's memory and its recovery report while the wallet or the backup is unreachable. */
    private static final int MAX_RETAINED_OFFERS = 100_000;
    /** A bidder that is this many deadlines behind gets nothing, even if there is no other. */
    private static final int MAX_BACKLOG_DEADLINES = 5;

    private final List<BidderStream> streams;
    private final long deadlineNanos;
    private @Nullable BidderStream batchStream;
    private int batchSize;
    private int cursor;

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
    BidderStream selectStream(long excludedStreamId, long nowNanos) {
        if (batchStream == null
                || batchStream.id == excludedStreamId
                || ++batchSize >= MAX_BATCH_SIZE
                || !isRoutable(batchStream)) {
            batchStream = findFastStream(excludedStreamId, nowNanos);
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

    private @Nullable BidderStream findFastStream(long excludedStreamId, long nowNanos) {
        BidderStream best = null;
        int responsiveCount = 0;
        cursor = cursor + 1 < streams.size() ? cursor + 1 : 0;
        for (int offset = 0; offset < streams.size() && responsiveCount < 2; offset++) {
            BidderStream stream = streams.get((cursor + offset) % streams.size());
            if (stream.id == excludedStreamId
                    || !isRoutable(stream)
                    || stream.getBacklogNanos(nowNanos) > MAX_BACKLOG_DEADLINES * deadlineNanos) {
                continue;
            }
            long latencyNanos = stream.estimateLatencyNanos(nowNanos);
            responsiveCount += latencyNanos < deadlineNanos / 2 ? 1 : 0;
            if (best == null || latencyNanos < best.estimateLatencyNanos(nowNanos)) {
                best = stream;
            }
        }
        return best;
    }
}
