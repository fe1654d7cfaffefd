package com.saltmarsh.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.saltmarsh.wire.WireFormatException;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Fuzz target: the frames of a byte stream, and its refusal, do not depend on how reads split it. */
public final class FrameFuzzer {
    private FrameFuzzer() {}

    public static void fuzzerTestOneInput(byte[] bytes) {
        List<String> expected = decodeStream(bytes, bytes.length);
        for (int readSize : new int[] {1, 7, 1025}) {
            assertEquals(expected, decodeStream(bytes, readSize));
        }
    }

    private static List<String> decodeStream(byte[] bytes, int readSize) {
        List<String> events = new ArrayList<>();
        var decoder =
                new FrameDecoder((frame, length) -> events.add(HexFormat.of().formatHex(frame, 0, length)));
        try {
            for (int offset = 0; offset < bytes.length; offset += readSize) {
                decoder.decodeFrames(Unpooled.wrappedBuffer(bytes, offset, Math.min(readSize, bytes.length - offset)));
            }
        } catch (WireFormatException refusal) {
            events.add(refusal.getMessage());
        }
        return events;
    }
}
