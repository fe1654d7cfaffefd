package com.saltmarsh.protocol.message;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import com.saltmarsh.wire.WireFormatException;

/** Fuzz target: bytes are refused with {@link WireFormatException}, or decode to a message with a stable encoding. */
public final class MessageFuzzer {
    private MessageFuzzer() {}

    public static void fuzzerTestOneInput(byte[] bytes) {
        Message message;
        try {
            message = MessageCodec.INSTANCE.decode(bytes);
        } catch (WireFormatException refusal) {
            return;
        }
        byte[] encoded = MessageCodec.INSTANCE.encode(message);
        assertArrayEquals(encoded, MessageCodec.INSTANCE.encode(MessageCodec.INSTANCE.decode(encoded)));
    }
}
