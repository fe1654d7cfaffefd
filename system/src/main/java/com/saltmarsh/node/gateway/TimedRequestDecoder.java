package com.saltmarsh.node.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ByteProcessor;
import java.util.List;
import java.util.function.LongSupplier;

/** An HTTP decoder that remembers when the first byte of the current request arrived. */
final class TimedRequestDecoder extends HttpRequestDecoder {
    private static final int MAX_HEADER_BYTES = 16 << 10;

    private final LongSupplier inputArrivalNanos;
    private boolean isInsideRequest;
    private long arrivalNanos;

    TimedRequestDecoder(LongSupplier inputArrivalNanos) {
        super(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES).setMaxChunkSize(BidServer.MAX_BODY_BYTES));
        this.inputArrivalNanos = inputArrivalNanos;
    }

    boolean isInsideRequest() {
        return isInsideRequest;
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) throws Exception {
        // Some clients send an empty line after a body, which does not start a request.
        if (!isInsideRequest && input.forEachByte(ByteProcessor.FIND_NON_CRLF) >= 0) {
            isInsideRequest = true;
            arrivalNanos = inputArrivalNanos.getAsLong();
        }
        super.decode(context, input, messages);
        if (!messages.isEmpty() && messages.getLast() instanceof LastHttpContent) {
            isInsideRequest = false;
        }
    }
}
