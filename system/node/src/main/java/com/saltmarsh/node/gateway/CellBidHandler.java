package com.saltmarsh.node.gateway;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.node.gateway.http.BidHandler;
import com.saltmarsh.protocol.EventListener;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.model.NoBidReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives HTTP requests to the cell, and turns its answers into responses and metrics. */
final class CellBidHandler implements BidHandler {
    private final CellNode cell;
    private final BidMetrics metrics;
    private final BidRenderer renderer;

    CellBidHandler(CellNode cell, BidMetrics metrics, EventListener listener) {
        renderer = new BidRenderer(listener);
        this.cell = cell;
        this.metrics = metrics;
    }

    @Override
    public void onBidRequest(byte[] body, BidExchange exchange) {
        cell.submitRequest(body, exchange.getArrivalNanos(), new HttpCaller(exchange));
    }

    @Override
    public void onBodyTimeout(BidExchange exchange) {
        new HttpCaller(exchange).sendTimeout(RequestStage.READ);
    }

    @Override
    public void onNoBid(BidExchange exchange, NoBidReason reason) {
        new HttpCaller(exchange).sendNoBid(reason);
    }

    @Override
    public void onRefusal(int status) {
        metrics.recordRefusal(status);
    }

    private final class HttpCaller implements Caller {
        private final BidExchange exchange;

        HttpCaller(BidExchange exchange) {
            this.exchange = exchange;
        }

        @Override
        public @Nullable AuctionReply prepareBids(String requestId, List<Bid> bids) {
            return renderer.renderResponse(requestId, bids);
        }

        @Override
        public void sendBids(String requestId, List<Bid> bids) {
            renderer.sendResponse(exchange);
            metrics.recordBids(bids);
            metrics.recordLatency(exchange.getArrivalNanos());
        }

        @Override
        public void sendNoBid(NoBidReason reason) {
            exchange.sendNoBid(reason);
            metrics.recordNoBid(reason);
            metrics.recordLatency(exchange.getArrivalNanos());
        }

        @Override
        public void sendTimeout(RequestStage stage) {
            Caller.super.sendTimeout(stage);
            metrics.recordTimeout(stage);
        }

        @Override
        public void sendRejection(String error) {
            exchange.sendError(400, error);
            metrics.recordRefusal(400);
            metrics.recordLatency(exchange.getArrivalNanos());
        }
    }
}
