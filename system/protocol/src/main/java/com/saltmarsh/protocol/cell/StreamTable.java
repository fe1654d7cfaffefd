package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.CatalogDeltaCache;
import com.saltmarsh.protocol.CatalogFeed;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.EventListener.Event;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.message.CellMessage.ReportReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.message.StreamMessage.ReplyBatch;
import com.saltmarsh.protocol.message.StreamMessage.StreamHello;
import com.saltmarsh.protocol.message.StreamMessage.StreamLeave;
import com.saltmarsh.protocol.message.StreamMessage.StreamReady;
import com.saltmarsh.protocol.message.StreamMessage.StreamSwitched;
import com.saltmarsh.protocol.message.WitnessMessage.CopyAck;
import com.saltmarsh.protocol.message.WitnessMessage.ReachableWitnesses;
import com.saltmarsh.protocol.message.WitnessMessage.RelayedAck;
import com.saltmarsh.protocol.model.Catalog;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The streams of one lease, from their assignment until they end. */
final class StreamTable {
    /** After a request, more are expected for this long, so catalog deltas leave the bidders time for them. */
    private static final long BUSY_PERIOD_NANOS = 100_000_000;

    private final List<BidderStream> streams;
    private final CellWallet wallet;
    private final RequestPipeline pipeline;
    private final WitnessTable witnessTable;
    private final LeaseLog log;
    private final GatewayTuning tuning;
    private final Ticker ticker;
    private final EventListener listener;
    private final CatalogDeltaCache deltaCache = CatalogFeed.createDeltaCache();
    private final Map<Connection, BidderStream> byConnection = new HashMap<>();
    /** Keeps a delayed hello from reopening a stream whose close is reported. */
    private final LongOpenHashSet knownStreamIds = new LongOpenHashSet();

    private @Nullable BidderStream embeddedStream;
    private long busyUntilNanos;

    StreamTable(
            List<BidderStream> streams,
            CellWallet wallet,
            RequestPipeline pipeline,
            WitnessTable witnessTable,
            LeaseLog log,
            GatewayTuning tuning,
            Ticker ticker,
            EventListener listener) {
        this.streams = streams;
        this.wallet = wallet;
        this.pipeline = pipeline;
        this.witnessTable = witnessTable;
        this.log = log;
        this.tuning = tuning;
        this.ticker = ticker;
        this.listener = listener;
    }

    /** A bidder learns of a stream only after its commit, so its hello may precede the wallet's list. */
    boolean tryAttach(Connection connection, StreamHello hello, long nowNanos) {
        addStream(hello.streamId());
        for (BidderStream stream : streams) {
            if (stream.firstStreamId == hello.streamId() && stream.state == BidderStream.State.ASSIGNED) {
                stream.state = BidderStream.State.LOADING;
                stream.bidder = hello.bidder();
                stream.pricerName = hello.pricerName();
                witnessTable.applyFloor(stream);
                stream.connection = connection;
                stream.catalogFeed = new CatalogFeed(connection, deltaCache, nowNanos);
                byConnection.put(connection, stream);
                stream.slices.isEmbedded = stream.isEmbedded();
                wallet.addBidder(stream.slices);
                stream.sendBatch(nowNanos);
                return true;
            }
        }
        return false;
    }

    /** Adds the streams whose bidders have not connected, so that they time out and are closed. */
    void updateStreams(ReportReply reply) {
        knownStreamIds.addAll(reply.successorIds());
        reply.openStreamIds().forEach(this::addStream);
        for (BidderStream stream : streams) {
            // A bidder that has lost the wallet could not report its offers if the gateway failed.
            if (stream.connection != null && reply.isolatedStreamIds().contains(stream.chain.current.id)) {
                stream.state = BidderStream.State.LEAVING;
                stream.isIsolated = true;
            }
        }
    }

    private void addStream(long streamId) {
        if (knownStreamIds.add(streamId)) {
            streams.add(createStream(streamId, /* isEmbedded= */ false));
        }
    }

    /** Puts the stream first, because the router prefers earlier ones. */
    void addEmbeddedStream(long streamId) {
        knownStreamIds.add(streamId);
        embeddedStream = createStream(streamId, /* isEmbedded= */ true);
        streams.addFirst(embeddedStream);
    }

    /** Returns the embedded bidder's connection, until the close of all its streams is committed. */
    @Nullable
    BidderStream findEmbeddedStream() {
        return embeddedStream == null || embeddedStream.chain.openStreams.isEmpty() ? null : embeddedStream;
    }

    private BidderStream createStream(long streamId, boolean isEmbedded) {
        var stream = new BidderStream(streamId, log, witnessTable.getPolicy(isEmbedded), tuning);
        stream.lastContactNanos = ticker.getRunningNanos();
        return stream;
    }

    /** Drops the messages of an ended stream, so a resumed bidder's offers are never sent. */
    void onMessage(Connection connection, Message message) {
        BidderStream stream = byConnection.get(connection);
        if (stream == null) {
            return;
        }
        stream.lastContactNanos = ticker.getRunningNanos();
        switch (message) {
            case ReplyBatch batch -> pipeline.onReplies(stream, batch);
            case CopyAck ack -> witnessTable.onAck(stream, ack);
            case RelayedAck relayed -> witnessTable.onRelayedAck(stream, relayed);
            case ReachableWitnesses(long streamId, int indexMask) -> {
                if (streamId == stream.chain.current.id) {
                    stream.chain.current.witnesses.setReachableMask(indexMask);
                }
            }
            case StreamSwitched switched when stream.chain.trySwitch(switched) -> {}
            case StreamLeave _ -> stream.state = BidderStream.State.LEAVING;
            case CatalogRequest request when stream.catalogFeed != null -> stream.catalogFeed.onRequest(request);
            default -> connection.close();
        }
    }

    void onClosed(Connection connection, long nowNanos) {
        BidderStream stream = byConnection.get(connection);
        if (stream != null) {
            endStream(stream, "the connection closed", nowNanos);
        }
    }

    /** Ends the streams that are silent, and those that have finished leaving. */
    void endInactiveStreams(Duration streamTimeout, long nowNanos) {
        for (BidderStream stream : streams) {
            if (stream.state == BidderStream.State.LEAVING && stream.isIdle() && !witnessTable.isNeeded(stream)) {
                endStream(stream, "the bidder left", nowNanos);
            } else if (ticker.hasElapsed(stream.lastContactNanos, streamTimeout)) {
                endStream(stream, "the bidder is silent", nowNanos);
            }
        }
    }

    void endAllStreams(String cause, long nowNanos) {
        streams.forEach(stream -> endStream(stream, cause, nowNanos));
    }

    /** Sends catalog deltas and due updates, and returns the delay until the next update. */
    long sendUpdates(
            Catalog catalog,
            ExclusionBarrier exclusionBarrier,
            boolean hasRequests,
            boolean catalogLoaded,
            long nowNanos) {
        long delayNanos = Long.MAX_VALUE;
        if (hasRequests) {
            busyUntilNanos = ticker.getRunningNanos() + BUSY_PERIOD_NANOS;
        }
        boolean isBusy = ticker.getRunningNanos() < busyUntilNanos;
        boolean mayEncodeDelta = true;
        for (BidderStream stream : streams) {
            CatalogFeed feed = stream.catalogFeed;
            if (feed == null) {
                continue;
            }
            // The embedded bidder indexes on this thread, so it delays requests even while it is loading.
            boolean isPaced = isBusy && (stream.state == BidderStream.State.READY || stream.isEmbedded());
            if (mayEncodeDelta && feed.getNanosUntilDelta(catalog, isPaced, nowNanos) == 0) {
                feed.sendDelta(catalog, nowNanos);
                // The next bidder is served after the requests that arrive meanwhile.
                mayEncodeDelta = !isBusy;
            }
            delayNanos = Math.min(delayNanos, feed.getNanosUntilDelta(catalog, isPaced, nowNanos));
            if (stream.state == BidderStream.State.LOADING
                    && catalogLoaded
                    && stream.chain.permitsBids()
                    && feed.isFollowerCurrent(catalog)
                    && exclusionBarrier.admitsBidder(feed)) {
                stream.state = BidderStream.State.READY;
                stream.send(new StreamReady());
            }
            delayNanos = Math.min(delayNanos, stream.sendUpdateIfDue(nowNanos));
        }
        return delayNanos;
    }

    /** The slices return to the cell at once. Offers that have already arrived are funded, and run to their outcome. */
    private void endStream(BidderStream stream, String cause, long nowNanos) {
        if (stream.state == BidderStream.State.ENDED) {
            return;
        }

        stream.state = BidderStream.State.ENDED;
        listener.onEvent(Event.STREAM_ENDED, "streamId=%d: %s".formatted(stream.chain.current.id, cause));
        Connection connection = stream.connection;
        if (connection != null) {
            stream.sendBatch(nowNanos);
            connection.close();
            byConnection.remove(connection);
            stream.connection = null;
            stream.catalogFeed = null;
            wallet.removeBidder(stream.slices);
            pipeline.onStreamEnded(stream);
        }
    }
}
