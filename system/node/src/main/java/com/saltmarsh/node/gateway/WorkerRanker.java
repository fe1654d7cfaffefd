package com.saltmarsh.node.gateway;

import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.bidder.Ranker;
import com.saltmarsh.protocol.bidder.RequestMatcher;
import com.saltmarsh.protocol.cell.RankingPermit;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import org.jspecify.annotations.Nullable;

/** Parses and matches on one worker, unless that would delay the worker's other connections. */
final class WorkerRanker {
    /** Parsing cannot be interrupted, so a standalone bidder gets a larger request. */
    private static final int MAX_BODY_BYTES = 32 << 10;

    /** A standalone bidder gets a request whose match takes longer, or waits this long for the index's writer. */
    private static final long MAX_MATCH_NANOS = 1_000_000;

    private final CellNode cell;
    private final @Nullable Ranker ranker;
    private long startNanos;

    WorkerRanker(CellNode cell, EventListener listener) {
        this.cell = cell;
        RequestMatcher reader = cell.createReader();
        if (reader != null) {
            reader.setDeadlineCheck(() -> System.nanoTime() - startNanos > MAX_MATCH_NANOS);
        }
        ranker = reader == null ? null : new Ranker(reader, listener);
    }

    /** Returns null if a bidder must parse and match the request. */
    @Nullable
    Ranking tryRankRequest(byte[] body, long nowNanos) {
        RankingPermit permit = cell.getRankingPermit();
        if (ranker == null || permit == null || !permit.isValid(nowNanos) || body.length > MAX_BODY_BYTES) {
            return null;
        }
        startNanos = nowNanos;
        Ranking ranking = permit.rankRequest(ranker, body);
        return ranking.noBidReason() == NoBidReason.TIMEOUT ? null : ranking;
    }
}
