package com.saltmarsh.node.gateway;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.node.gateway.http.BidHandler;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import com.saltmarsh.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ranks the requests of one event loop's connections, takes them to the cell's thread, and writes their answers. */
final class Worker implements BidHandler {
    /** Less than the margin of the cell's own timeout, whose answer names the cause. At most a 25th of the timeout. */
    private static final long MAX_EXPIRY_MARGIN_NANOS = 400_000;

    /** A saturated worker leaves a request to a standalone bidder once it has waited for this share of the deadline. */
    private static final int FORWARDING_WAIT_DIVISOR = 10;

    final EventLoop loop;
    final WorkerAdmission admission;
    final ThreadUtilization utilization;

    private final WorkerPool pool;
    private final CellNode cell;
    private final long deadlineNanos;
    private final BidMetrics.Recorder metrics;
    private final Responder responder;
    private final WorkerRanker ranker;
    private final TmaxScanner tmaxScanner;
    private final CellLink link;

    Worker(EventLoop loop, WorkerPool pool, EventListener listener) {
        this.loop = loop;
        this.pool = pool;
        cell = pool.cell;
        metrics = pool.metrics.createRecorder();
        deadlineNanos = cell.getDeadline().toNanos();
        admission = new WorkerAdmission(deadlineNanos, System.nanoTime());
        utilization = new ThreadUtilization(loop);
        ranker = new WorkerRanker(cell, listener);
        tmaxScanner = new TmaxScanner(cell.getDeadline());
        link = new CellLink(loop, cell, pool.inbox, this::writeAnswers);
        responder = new Responder(
                loop, deadlineNanos, new BidRenderer(pool.templates, listener), metrics, admission, link::submitResult);
    }

    private void writeAnswers(List<WorkerRequest> requests) {
        responder.writeAnswers(requests);
    }

    @Override
    public void onBidRequest(byte[] body, BidExchange exchange) {
        long nowNanos = System.nanoTime();
        long waitNanos = nowNanos - exchange.getCompletionNanos();
        double busyShare = Math.max(EventLoops.getBusyShare(loop), EventLoops.getBusyShare(cell.getLoop()));
        boolean isAdmitted = admission.tryAdmit(waitNanos, pool.inbox.getDelayNanos(nowNanos), busyShare, nowNanos);
        if (nowNanos - computeExpiryNanos(exchange, 0) >= 0) {
            responder.sendTimeout(exchange, RequestStage.READ);
        } else if (!isAdmitted
                && responder.shouldDelayRefusal(exchange, nowNanos)
                && tmaxScanner.findShortTmaxMillis(body) == 0) {
            responder.refuseLater(exchange, nowNanos);
        } else if (!isAdmitted) {
            responder.sendNoBid(exchange, NoBidReason.OVERLOAD);
        } else {
            boolean isForwarded = waitNanos > deadlineNanos / FORWARDING_WAIT_DIVISOR && pool.shouldForward(this);
            startAuction(body, exchange, isForwarded ? null : ranker.tryRankRequest(body, nowNanos));
        }
    }

    private void startAuction(byte[] body, BidExchange exchange, @Nullable Ranking ranking) {
        if (ranking == null) {
            submitRequest(body, exchange, tmaxScanner.findShortTmaxMillis(body), null);
        } else if (!ranking.impressions().isEmpty() || cell.isSampleDue(exchange.getArrivalNanos())) {
            submitRequest(body, exchange, ranking.tmaxMillis(), ranking);
        } else if (ranking.error() != null) {
            responder.sendRejection(exchange, ranking.error());
        } else {
            responder.sendNoBid(exchange, ranking.noBidReason());
        }
    }

    private void submitRequest(byte[] body, BidExchange exchange, int tmaxMillis, @Nullable Ranking ranking) {
        var request = new WorkerRequest(body, exchange, tmaxMillis, ranking, link);
        request.hasWholeDeadline = tmaxMillis == 0 || tmaxMillis * 1_000_000L >= deadlineNanos;
        responder.addRequest(request, computeExpiryNanos(exchange, tmaxMillis));
        link.submitRequest(request);
    }

    private long computeExpiryNanos(BidExchange exchange, int tmaxMillis) {
        long timeoutNanos = tmaxMillis > 0 ? Math.min(deadlineNanos, tmaxMillis * 1_000_000L) : deadlineNanos;
        return exchange.getArrivalNanos() + timeoutNanos - Math.min(MAX_EXPIRY_MARGIN_NANOS, timeoutNanos / 25);
    }

    @Override
    public boolean hasLastingBacklog() {
        return admission.hasLastingBacklog();
    }

    @Override
    public void onBodyTimeout(BidExchange exchange) {
        responder.sendTimeout(exchange, RequestStage.READ);
    }

    @Override
    public void onNoBid(BidExchange exchange, NoBidReason reason) {
        responder.sendNoBid(exchange, reason);
    }

    @Override
    public void onRefusal(int status) {
        metrics.recordRefusal(status);
    }
}
