package com.saltmarsh.node.gateway;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.node.gateway.http.BidHandler;
import com.saltmarsh.openrtb.BidRequestParser;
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
    private final BidRequestParser parser = new BidRequestParser();

    CellBidHandler(CellNode cell, BidMetrics metrics, EventListener listener) {
        renderer = new BidRenderer(listener);
        this.cell = cell;
        this.metrics = metrics;
    }

    @Override
    public void onBidRequest(byte[] body, BidExchange exchange) {
        cell.submitRequest(body, exchange.getArrivalNanos(), new HttpCaller(exchange, parser.findTmaxMillis(body)));
    }

    @Override
    public void onBodyTimeout(BidExchange exchange) {
        new HttpCaller(exchange, 0).sendTimeout(RequestStage.READ);
    }

    @Override
    public void onNoBid(BidExchange exchange, NoBidReason reason) {
        new HttpCaller(exchange, 0).sendNoBid(reason);
    }

    @Override
    public void onRefusal(int status) {
        metrics.recordRefusal(status);
    }

    private final class HttpCaller implements Caller {
        private final BidExchange exchange;
        private final int tmaxMillis;

        HttpCaller(BidExchange exchange, int tmaxMillis) {
            this.exchange = exchange;
            this.tmaxMillis = tmaxMillis;
        }

        @Override
        public int getTmaxMillis() {
            return tmaxMillis;
        }

        @Override
        public void onNoBidDeferred(Runnable sendNoBid) {
            exchange.setDeferredNoBid(sendNoBid);
        }

        @Override
        public boolean tryUnblockResponse() {
            return exchange.tryUnblockResponse();
        }

        @Override
        public @Nullable AuctionReply prepareBids(String requestId, List<Bid> bids) {
            AuctionReply refusal = renderer.renderResponse(requestId, bids);
            NoBidReason reason = refusal == null ? exchange.findNoBidReason(renderer.getResponseBytes()) : null;
            return reason == null ? refusal : new AuctionReply.NoOffer(reason);
        }

        @Override
        public void sendBids(String requestId, List<Bid> bids) {
            renderer.sendResponse(exchange);
            metrics.recordBids(bids);
            metrics.recordLatency(exchange.getArrivalNanos());
        }

        @Override
        public void flushResponse() {
            exchange.flushResponse();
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
