package com.saltmarsh.node.gateway;

import com.saltmarsh.node.gateway.http.BidExchange;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.cell.Delivery;
import com.saltmarsh.protocol.cell.RequestStage;
import com.saltmarsh.protocol.model.NoBidReason;
import com.saltmarsh.protocol.model.Ranking;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A request that a worker has given to the cell. It travels between their threads in batches, whose queues order
 * the accesses to {@link #answer} and {@link #deliveryResult}.
 */
final class WorkerRequest implements Caller {
    /** The index of an answered request. */
    static final int NO_INDEX = -1;

    final byte[] body;
    final long arrivalNanos;

    /** The cell's latest answer: a {@link Delivery}, a {@link NoBidReason}, a {@link RequestStage} or an error text. */
    @Nullable
    Object answer;

    /** Null until the worker has finished a delivery. */
    Delivery.@Nullable Result deliveryResult;

    // Only the worker uses these.
    final BidExchange exchange;
    long sequence;
    long expiryNanos;
    boolean hasWholeDeadline;
    int openIndex = NO_INDEX;

    private final int tmaxMillis;
    private final @Nullable Ranking ranking;
    private final CellLink link;

    WorkerRequest(byte[] body, BidExchange exchange, int tmaxMillis, @Nullable Ranking ranking, CellLink link) {
        this.body = body;
        this.arrivalNanos = exchange.getArrivalNanos();
        this.exchange = exchange;
        this.tmaxMillis = tmaxMillis;
        this.ranking = ranking;
        this.link = link;
    }

    /** The cell's latest answer must be a delivery. */
    Delivery getDelivery() {
        return (Delivery) Objects.requireNonNull(answer);
    }

    boolean isAnswered() {
        return openIndex == NO_INDEX;
    }

    @Override
    public int getTmaxMillis() {
        return tmaxMillis;
    }

    @Override
    public @Nullable Ranking getRanking() {
        return ranking;
    }

    @Override
    public boolean needsStandaloneBidder() {
        return ranking == null;
    }

    @Override
    public void deliverBids(Delivery delivery) {
        returnAnswer(delivery);
    }

    @Override
    public void sendBids(String requestId, List<Bid> bids) {
        throw new UnsupportedOperationException("the bids of requestId=%s need a Delivery".formatted(requestId));
    }

    @Override
    public void sendNoBid(NoBidReason reason) {
        returnAnswer(reason);
    }

    @Override
    public void sendTimeout(RequestStage stage) {
        returnAnswer(stage);
    }

    @Override
    public void sendRejection(String error) {
        returnAnswer(error);
    }

    private void returnAnswer(Object newAnswer) {
        answer = newAnswer;
        link.addAnswer(this);
    }
}
