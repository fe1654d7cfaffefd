package com.saltmarsh.transport;

import com.saltmarsh.wire.WireFormatException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Splits a byte stream into frames, in one reused array that grows only as bytes arrive. */
final class FrameDecoder {
    private static final int RETAINED_BYTES = 192 << 10;

    /** Receives a frame, which is the first {@code length} bytes of {@code bytes}. */
    interface FrameConsumer {
        void acceptFrame(byte[] bytes, int length);
    }

    private final FrameConsumer consumer;
    private byte[] frame = new byte[1024];
    private int headerByteCount;
    private int frameLength;
    private int receivedLength;

    FrameDecoder(FrameConsumer consumer) {
        this.consumer = consumer;
    }

    /** Consumes all of {@code input}. After an exception the decoder must not be used again. */
    void decodeFrames(ByteBuf input) {
        while (readHeader(input)) {
            int byteCount = Math.min(input.readableBytes(), frameLength - receivedLength);
            if (frame.length < receivedLength + byteCount) {
                frame = Arrays.copyOf(frame, Math.clamp(frame.length * 4L, receivedLength + byteCount, frameLength));
            }
            input.readBytes(frame, receivedLength, byteCount);
            receivedLength += byteCount;
            if (receivedLength < frameLength) {
                return;
            }
            consumer.acceptFrame(frame, frameLength);
            headerByteCount = 0;
            frameLength = 0;
            receivedLength = 0;
            if (frame.length > RETAINED_BYTES) {
                frame = new byte[RETAINED_BYTES];
            }
        }
    }

    private boolean readHeader(ByteBuf input) {
        for (; headerByteCount < Integer.BYTES; headerByteCount++) {
            if (!input.isReadable()) {
                return false;
            }
            frameLength = (frameLength << Byte.SIZE) | input.readUnsignedByte();
        }
        if (frameLength < 0 || frameLength > FramedConnection.MAX_FRAME_BYTES) {
            throw new WireFormatException("frameLength=%d exceeds MAX_FRAME_BYTES=%d"
                    .formatted(Integer.toUnsignedLong(frameLength), FramedConnection.MAX_FRAME_BYTES));
        }
        return true;
    }
}
