package com.saltmarsh.node.gateway;

import com.saltmarsh.node.Halt;
import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.protocol.cell.Delivery;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.message.AuctionReply;
import com.saltmarsh.protocol.model.NoBidReason;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Writes the cell's answers on one worker, or a no-bid if none arrives in time. Confined to the worker's loop. */
final class Responder {
    /** The check of a bid's time precedes its write by at most the rendering of this many responses. */
    private static final int MAX_UNFLUSHED_BIDS = 32;

    /** An earlier request can be answered without this class, such as by a health check. */
    private static final long BLOCKED_POLL_NANOS = 500_000;

    /** Another gateway would not have waited for these. */
    private static final Set<RequestStage> CELL_STAGES =
            EnumSet.of(RequestStage.BIDDER, RequestStage.STORE, RequestStage.WITNESS);

    /** The rest of the deadline is for a late timer and the network. */
    private static final double REFUSAL_DELAY_SHARE = 0.6;

    private static final Comparator<WorkerRequest> READ_ORDER = Comparator.comparingLong(request -> request.sequence);

    private final EventLoop loop;
    private final BidRenderer renderer;
    private final BidMetrics.Recorder metrics;
    private final WorkerAdmission admission;
    private final Consumer<WorkerRequest> resultSender;
    private final OpenRequests openRequests;
    private final DelayedRefusals refusals;

    /** Their bids stay uncharged until the earlier requests of their connections are answered. */
    private final List<WorkerRequest> blockedRequests = new ArrayList<>();

    /** Responses of one connection share a write, and no result may precede it. */
    private final List<WorkerRequest> unflushedRequests = new ArrayList<>();

    private long nextSequence;
    private boolean isPollScheduled;

    /** {@code resultSender} returns a request to the cell, with its {@link WorkerRequest#deliveryResult}. */
    Responder(
            EventLoop loop,
            long deadlineNanos,
            BidRenderer renderer,
            BidMetrics.Recorder metrics,
            WorkerAdmission admission,
            Consumer<WorkerRequest> resultSender) {
        this.loop = loop;
        this.renderer = renderer;
        this.metrics = metrics;
        this.admission = admission;
        this.resultSender = resultSender;
        refusals = new DelayedRefusals(
                loop,
                (long) (REFUSAL_DELAY_SHARE * (double) deadlineNanos),
                exchange -> sendNoBid(exchange, NoBidReason.OVERLOAD));
        openRequests = new OpenRequests(loop, this::expireRequests);
    }

    /** The request gets a no-bid at {@code expiryNanos} unless the cell answers it first. */
    void addRequest(WorkerRequest request, long expiryNanos) {
        request.sequence = nextSequence++;
        request.expiryNanos = expiryNanos;
        openRequests.addRequest(request);
    }

    void writeAnswers(List<WorkerRequest> requests) {
        for (WorkerRequest request : requests) {
            if (request.answer instanceof RequestStage stage
                    && CELL_STAGES.contains(stage)
                    && request.hasWholeDeadline) {
                metrics.recordMissedDeadline();
            }
            if (request.isAnswered()) {
                discardAnswer(request);
                continue;
            }
            switch (request.answer) {
                case Delivery delivery -> deliverBids(request, delivery);
                case NoBidReason reason -> sendNoBid(takeExchange(request), reason);
                case RequestStage stage -> {
                    recordMiss(request, stage);
                    sendTimeout(takeExchange(request), stage);
                }
                case String error -> sendRejection(takeExchange(request), error);
                case null, default -> throw new IllegalStateException("answer=" + request.answer + " is unknown");
            }
        }
        finishBatch();
    }

    void sendNoBid(BidExchange exchange, NoBidReason reason) {
        exchange.sendNoBid(reason);
        metrics.recordNoBid(reason);
        metrics.recordLatency(exchange.getArrivalNanos());
    }

    boolean shouldDelayRefusal(BidExchange exchange, long nowNanos) {
        return exchange.followsResponse() && !refusals.isDue(exchange, nowNanos);
    }

    /** Sends an {@code overload} no-bid before the gateway's deadline. See {@link DelayedRefusals}. */
    void refuseLater(BidExchange exchange, long nowNanos) {
        refusals.addRefusal(exchange, nowNanos);
    }

    void sendTimeout(BidExchange exchange, RequestStage stage) {
        sendNoBid(exchange, stage.getNoBidReason());
        metrics.recordTimeout(stage);
    }

    void sendRejection(BidExchange exchange, String error) {
        exchange.sendError(400, error);
        metrics.recordRefusal(400);
        metrics.recordLatency(exchange.getArrivalNanos());
    }

    /** A short {@code tmax} and a late grant are no signs of this gateway's load. */
    private void recordMiss(WorkerRequest request, RequestStage stage) {
        if (request.hasWholeDeadline && stage != RequestStage.GRANT) {
            admission.recordMiss();
        }
    }

    private BidExchange takeExchange(WorkerRequest request) {
        openRequests.removeRequest(request);
        return request.exchange;
    }

    /** Only the cell knows what an expired request was waiting for, so its late answer completes the metrics. */
    private void discardAnswer(WorkerRequest request) {
        metrics.recordTimeout(request.answer instanceof RequestStage stage ? stage : RequestStage.RESPONSE);
        if (request.answer instanceof Delivery) {
            sendResult(request, Delivery.Result.DISCARDED);
        }
    }

    private void deliverBids(WorkerRequest request, Delivery delivery) {
        BidExchange exchange = request.exchange;
        if (exchange.isBlocked()) {
            refusals.sendAllRefusals();
        }
        if (exchange.isBlocked()) {
            if (System.nanoTime() - delivery.expiryNanos < 0) {
                blockedRequests.add(request);
            } else {
                sendResult(request, Delivery.Result.EXPIRED);
            }
            return;
        }
        AuctionReply refusal = renderer.renderResponse(request.body, delivery.requestId, delivery.bids);
        NoBidReason reason = refusal instanceof AuctionReply.NoOffer noOffer
                ? noOffer.reason()
                : exchange.findNoBidReason(renderer.getResponseBytes());
        if (refusal instanceof AuctionReply.Rejection(String error)) {
            sendRejection(takeExchange(request), error);
            sendResult(request, Delivery.Result.DISCARDED);
        } else if (reason != null) {
            sendNoBid(takeExchange(request), reason);
            sendResult(request, Delivery.Result.DISCARDED);
        } else if (System.nanoTime() - delivery.expiryNanos >= 0) {
            sendResult(request, Delivery.Result.EXPIRED);
        } else {
            renderer.sendResponse(takeExchange(request));
            metrics.recordBids(delivery.bids);
            metrics.recordLatency(request.arrivalNanos);
            unflushedRequests.add(request);
            if (unflushedRequests.size() == MAX_UNFLUSHED_BIDS) {
                flushBids();
            }
        }
    }

    private void sendResult(WorkerRequest request, Delivery.Result result) {
        request.deliveryResult = result;
        resultSender.accept(request);
    }

    private void flushBids() {
        for (WorkerRequest request : unflushedRequests) {
            request.exchange.flushResponse();
            sendResult(request, Delivery.Result.WRITTEN);
        }
        unflushedRequests.clear();
    }

    /** In the order of reading, each answer can unblock the next bid of its connection, which is then still in time. */
    private void expireRequests(List<WorkerRequest> requests) {
        requests.sort(READ_ORDER);
        for (WorkerRequest request : requests) {
            if (blockedRequests.remove(request)) {
                deliverBids(request, request.getDelivery());
            }
            if (!request.isAnswered()) {
                recordMiss(request, RequestStage.RESPONSE);
                sendNoBid(takeExchange(request), NoBidReason.TIMEOUT);
            }
        }
        finishBatch();
    }

    private void finishBatch() {
        if (!blockedRequests.isEmpty()) {
            List<WorkerRequest> requests = new ArrayList<>(blockedRequests);
            blockedRequests.clear();
            requests.sort(READ_ORDER);
            for (WorkerRequest request : requests) {
                if (request.isAnswered()) {
                    discardAnswer(request);
                } else {
                    deliverBids(request, request.getDelivery());
                }
            }
        }
        flushBids();
        if (!blockedRequests.isEmpty() && !isPollScheduled) {
            isPollScheduled = true;
            var _ = loop.schedule(Halt.guardTask(this::pollBlockedRequests), BLOCKED_POLL_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void pollBlockedRequests() {
        isPollScheduled = false;
        finishBatch();
    }
}
