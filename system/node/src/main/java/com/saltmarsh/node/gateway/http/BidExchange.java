package com.saltmarsh.node.gateway.http;

import com.saltmarsh.protocol.model.NoBidReason;
import org.jspecify.annotations.Nullable;

/** The response to one request. It is sent exactly once, on the connection's event loop, and never calls back. */
public abstract class BidExchange {
    private static final byte[] NO_BYTES = {};

    private final long arrivalNanos;
    long completionNanos;
    private boolean isAnswered;

    protected BidExchange(long arrivalNanos) {
        this.arrivalNanos = arrivalNanos;
    }

    /** Returns the {@link System#nanoTime} at which the request's first byte reached this machine. */
    public final long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Returns when the input that completed the request reached this machine. A slow upload ends long after its arrival. */
    public final long getCompletionNanos() {
        return completionNanos;
    }

    /** Returns why bids of {@code responseBytes} cannot be delivered now, and so must not be charged, or null. */
    public @Nullable NoBidReason findNoBidReason(int responseBytes) {
        return null;
    }

    /** Returns whether a response would wait behind an unanswered request of its connection. */
    public boolean isBlocked() {
        return false;
    }

    /** Returns whether the caller may have sent this request because it got a response, as a closed loop does. */
    public boolean followsResponse() {
        return true;
    }

    /** Sends status 200 with a copy of the first {@code length} bytes of {@code json}. */
    public final void sendBidResponse(byte[] json, int length) {
        sendResponse(ResponseHead.forBid(), length, json, length);
    }

    /** Writes the connection's ready responses now, instead of at the end of the loop's iteration. */
    public void flushResponse() {}

    public final void sendNoBid(NoBidReason reason) {
        sendResponse(ResponseHead.forNoBid(reason), 0, NO_BYTES, 0);
    }

    /** Sends an empty body and the header {@code X-Error}. {@code error} may quote the request. */
    public final void sendError(int status, String error) {
        sendResponse(ResponseHead.forError(status, error), 0, NO_BYTES, 0);
    }

    final void sendResponse(ResponseHead head, int contentLength, byte[] body, int sentLength) {
        if (isAnswered) {
            throw new IllegalStateException("a request was answered twice");
        }
        isAnswered = true;
        writeResponse(head, contentLength, body, sentLength);
    }

    /** Copies the first {@code sentLength} bytes of {@code body}, which is 0 in the response to a HEAD request. */
    protected abstract void writeResponse(ResponseHead head, int contentLength, byte[] body, int sentLength);
}
