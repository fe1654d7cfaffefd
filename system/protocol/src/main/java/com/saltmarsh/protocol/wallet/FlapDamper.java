package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps bidders away from a gateway that is fenced again and again, because each fence presumes the offers in flight.
 * See journal/witnesses.md.
 */
final class FlapDamper {
    private static final int FREE_FENCE_COUNT = 2;
    private static final Duration HOLD_DOWN_TIME = Duration.ofSeconds(10);

    /** Fences belong to one series while each follows the last within this time. */
    private static final Duration SERIES_TIMEOUT = HOLD_DOWN_TIME.multipliedBy(2);

    private record Series(int fenceCount, long lastFenceNanos) {}

    private final Ticker ticker;
    private final Map<Long, Series> byIncarnation = new HashMap<>();

    FlapDamper(Ticker ticker) {
        this.ticker = ticker;
    }

    void recordFence(NodeInfo gateway) {
        byIncarnation.values().removeIf(series -> ticker.hasElapsed(series.lastFenceNanos(), SERIES_TIMEOUT));
        Series series = byIncarnation.get(gateway.incarnation());
        byIncarnation.put(
                gateway.incarnation(),
                new Series(series == null ? 1 : series.fenceCount() + 1, ticker.getRunningNanos()));
    }

    /** Removes the cells of flapping gateways, unless they are the majority, whose traffic the others could not take. */
    List<CellSession> filterCells(List<CellSession> cells) {
        List<CellSession> stableCells =
                cells.stream().filter(cell -> !isHeldDown(cell.terms.gateway())).toList();
        return 2 * stableCells.size() >= cells.size() ? stableCells : cells;
    }

    private boolean isHeldDown(NodeInfo gateway) {
        Series series = byIncarnation.get(gateway.incarnation());
        return series != null
                && series.fenceCount() > FREE_FENCE_COUNT
                && !ticker.hasElapsed(series.lastFenceNanos(), HOLD_DOWN_TIME);
    }
}
