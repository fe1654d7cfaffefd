package com.saltmarsh.node.gateway.http;

import com.saltmarsh.socket.DuplexSocket;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection that speaks HTTP/1.1 or HTTP/1.0. Every connection starts as one. */
final class Http1Connection extends HttpConnection implements Http1Decoder.Listener {
    private final Http1Decoder decoder;
    private final ResponseQueue responses;

    /** The request whose content is being decoded, unless it follows the connection's last request. */
    private ResponseQueue.@Nullable Exchange currentExchange;

    private boolean hasReadLastRequest;
    private @Nullable Future<?> uploadTimer;

    Http1Connection(BidServer server, DuplexSocket socket) {
        super(server, socket);
        decoder = new Http1Decoder(this, server.headCache);
        responses = new ResponseQueue(this);
    }

    @Override
    public void onInput(byte[] bytes, int offset, int length, long arrivalNanos) {
        inputArrivalNanos = arrivalNanos;
        try {
            decoder.decodeInput(bytes, offset, length, arrivalNanos);
        } catch (RequestRefusal refusal) {
            endConnection(refusal);
        }
        if (currentExchange != null) {
            currentExchange.reader.startDeadlineTimer();
        }
        restartUploadTimer();
    }

    @Override
    public void onHead(RequestHead head, Persistence persistence) {
        if (hasReadLastRequest) {
            decoder.stopDecoding();
            return;
        }
        recordRequest();
        hasReadLastRequest = persistence == Persistence.CLOSE || !server.isKeepAliveEnabled();
        ResponseQueue.Exchange interim =
                head.expectsContinue() ? responses.addExchange(Persistence.DEFAULT, decoder.getArrivalNanos()) : null;
        var exchange =
                responses.addExchange(hasReadLastRequest ? Persistence.CLOSE : persistence, decoder.getArrivalNanos());
        currentExchange = exchange;
        try {
            exchange.reader.readHead(head);
            if (interim != null) {
                interim.sendContinue();
            }
        } catch (RequestRefusal refusal) {
            if (interim != null) {
                // It is unknown whether a body follows, and so where the next request starts.
                responses.removeExchange(interim);
                exchange.markLast();
                stopDecoding();
            }
            exchange.reader.refuseRequest(refusal);
        }
    }

    @Override
    public void onContent(byte[] bytes, int offset, int length, boolean isLast) {
        ResponseQueue.Exchange exchange = currentExchange;
        if (isLast) {
            currentExchange = null;
        }
        if (exchange != null) {
            exchange.reader.readContent(bytes, offset, length, isLast);
        }
    }

    @Override
    public void onHttp2Preface(byte[] bytes, int offset, int length) {
        if (!hasReadLastRequest) {
            detachSocket();
            var connection = new Http2Connection(server, socket);
            connection.onInput(Http1Decoder.HTTP2_LINE, 0, Http1Decoder.HTTP2_LINE.length, decoder.getArrivalNanos());
            connection.onInput(bytes, offset, length, decoder.getArrivalNanos());
        }
    }

    @Override
    public void onInputEnd() {
        endConnection(new RequestRefusal(400, "the request is incomplete"));
    }

    @Override
    public void onWritable() {
        responses.updateBackpressure();
    }

    @Override
    public boolean isOutputDue() {
        return responses.isResponseDue();
    }

    @Override
    public void onClose() {
        detachSocket();
        if (currentExchange != null) {
            currentExchange.reader.discardBody();
        }
        stopDecoding();
    }

    @Override
    void stopReading() {
        hasReadLastRequest = true;
        if (currentExchange != null) {
            currentExchange.markLast();
        }
        responses.closeAfterResponses();
    }

    /** Refuses the incomplete request, if it has no answer yet, and reads no further request. */
    private void endConnection(RequestRefusal refusal) {
        ResponseQueue.Exchange exchange = currentExchange;
        boolean needsExchange = decoder.isInsideHead() && !hasReadLastRequest;
        stopDecoding();
        if (needsExchange) {
            responses
                    .addExchange(Persistence.CLOSE, decoder.getArrivalNanos())
                    .reader
                    .refuseRequest(refusal);
        } else if (exchange != null && exchange.reader.isAwaitingBody()) {
            exchange.markLast();
            exchange.reader.refuseRequest(refusal);
        }
        responses.closeAfterResponses();
    }

    private void stopDecoding() {
        hasReadLastRequest = true;
        currentExchange = null;
        decoder.stopDecoding();
    }

    private void restartUploadTimer() {
        if (uploadTimer != null) {
            uploadTimer.cancel(false);
            uploadTimer = null;
        }
        if (decoder.isInsideRequest() && !hasReadLastRequest) {
            uploadTimer = server.loop.schedule(
                    this::expireUpload, server.timeouts.upload().toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    /** The silence is not the caller's while the server does not read. An incomplete body has its own deadline. */
    private void expireUpload() {
        if (responses.canRead() && (currentExchange == null || !currentExchange.reader.isAwaitingBody())) {
            stopReading();
        }
        restartUploadTimer();
    }
}
