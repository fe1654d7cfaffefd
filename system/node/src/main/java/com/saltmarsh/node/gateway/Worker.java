package com.saltmarsh.node.gateway;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.node.gateway.http.BidHandler;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.cell.Delivery;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import io.netty.channel.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ranks the requests of one event loop's connections, takes them to the cell's thread, and writes their answers. */
final class Worker implements BidHandler {
    /** Less than the margin of the cell's own timeout, whose answer names the cause. At most a 25th of the timeout. */
    private static final long MAX_EXPIRY_MARGIN_NANOS = 400_000;

    private final CellNode cell;
    private final long deadlineNanos;
    private final BidMetrics.Recorder metrics;
    private final Responder responder;
    private final WorkerRanker ranker;
    private final TmaxScanner tmaxScanner;
    private final BatchChannel<WorkerRequest> cellChannel;
    private final BatchChannel<WorkerRequest> answerChannel;

    Worker(EventLoop loop, CellNode cell, BidRenderer renderer, BidMetrics.Recorder metrics, EventListener listener) {
        this.cell = cell;
        this.metrics = metrics;
        deadlineNanos = cell.getDeadline().toNanos();
        ranker = new WorkerRanker(cell, listener);
        tmaxScanner = new TmaxScanner(cell.getDeadline());
        cellChannel = new BatchChannel<>(loop, cell.getLoop(), this::submitBatch);
        responder = new Responder(loop, renderer, metrics, cellChannel::addItem);
        answerChannel = new BatchChannel<>(cell.getLoop(), loop, responder::writeAnswers);
    }

    @Override
    public void onBidRequest(byte[] body, BidExchange exchange) {
        Ranking ranking = ranker.tryRankRequest(body, System.nanoTime());
        if (ranking == null) {
            submitRequest(body, exchange, tmaxScanner.findShortTmaxMillis(body), null);
        } else if (!ranking.impressions().isEmpty() || cell.isSampleDue(exchange.getArrivalNanos())) {
            submitRequest(body, exchange, ranking.tmaxMillis(), ranking);
        } else if (ranking.error() instanceof String error) {
            responder.sendRejection(exchange, error);
        } else {
            responder.sendNoBid(exchange, ranking.noBidReason());
        }
    }

    private void submitRequest(byte[] body, BidExchange exchange, int tmaxMillis, @Nullable Ranking ranking) {
        long timeoutNanos = tmaxMillis > 0 ? Math.min(deadlineNanos, tmaxMillis * 1_000_000L) : deadlineNanos;
        var request = new WorkerRequest(body, exchange, tmaxMillis, ranking, answerChannel);
        responder.addRequest(
                request, request.arrivalNanos + timeoutNanos - Math.min(MAX_EXPIRY_MARGIN_NANOS, timeoutNanos / 25));
        cellChannel.addItem(request);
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

    /** Runs on the cell's thread. */
    private void submitBatch(List<WorkerRequest> requests) {
        for (WorkerRequest request : requests) {
            if (request.answer instanceof Delivery delivery && request.deliveryResult != null) {
                cell.finishDelivery(delivery, request.deliveryResult);
            } else {
                cell.submitRequest(request.body, request.arrivalNanos, request);
            }
        }
    }
}
