package com.saltmarsh.node.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Passes whole records to the TLS handler, and knows when the first byte of each arrived. The TLS engine stops
 * encrypting once it reads a close_notify alert, so a record that may be one waits for the responses that are due.
 * TLS 1.3 hides a record's type, but that alert is short, and nothing follows it.
 */
final class TlsRecordGate extends ByteToMessageDecoder {
    private static final int HEADER_BYTES = 5;
    private static final int VERSION_OFFSET = 1;
    private static final int LENGTH_OFFSET = 3;
    private static final int MAJOR_VERSION = 3;
    private static final int MAX_ALERT_BYTES = 128;

    private final ArrivalClock clock;
    private final ResponseQueue responses;
    private long nextRecordArrivalNanos;
    private long arrivalNanos;
    private boolean isHoldingRecord;
    private boolean isHoldingShutdown;

    TlsRecordGate(ArrivalClock clock, ResponseQueue responses) {
        this.clock = clock;
        this.responses = responses;
    }

    /** Returns the arrival time of the record that is being decrypted. */
    long getArrivalNanos() {
        return arrivalNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
        if (actualReadableBytes() == 0) {
            nextRecordArrivalNanos = clock.getArrivalNanos();
        }
        super.channelRead(context, input);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws Exception {
        if (isHoldingRecord && event instanceof ChannelInputShutdownEvent) {
            isHoldingShutdown = true;
        } else {
            super.userEventTriggered(context, event);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> records) {
        if (input.readableBytes() < HEADER_BYTES) {
            return;
        }
        // The TLS handler refuses input of another protocol.
        int length = input.getByte(input.readerIndex() + VERSION_OFFSET) == MAJOR_VERSION
                ? HEADER_BYTES + input.getUnsignedShort(input.readerIndex() + LENGTH_OFFSET)
                : input.readableBytes();
        isHoldingRecord = length == input.readableBytes() && length <= MAX_ALERT_BYTES && responses.isResponseDue();
        if (isHoldingRecord) {
            responses.runAfterDueResponses(() -> releaseRecord(context));
        } else if (length <= input.readableBytes()) {
            arrivalNanos = nextRecordArrivalNanos;
            nextRecordArrivalNanos = clock.getArrivalNanos();
            records.add(input.readRetainedSlice(length));
        }
    }

    private void releaseRecord(ChannelHandlerContext context) {
        context.pipeline().fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
        if (isHoldingShutdown) {
            isHoldingShutdown = false;
            context.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
    }
}
