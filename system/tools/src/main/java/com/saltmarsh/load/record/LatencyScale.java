package com.saltmarsh.load.record;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Latencies in one byte: steps of 0.25 ms up to 10 ms, then of 10%, up to {@link #MAX_MICROS}. */
public final class LatencyScale {
    /** The latency up to which a correct answer is goodput. It is a step of the scale. */
    public static final int GOODPUT_LIMIT_MICROS = 10_000;

    public static final int MAX_MICROS = 1_000_000_000;

    private static final int[] UPPER_BOUNDS_MICROS = IntStream.iterate(
                    250,
                    bound -> bound < MAX_MICROS * 1.1,
                    bound -> bound + (bound < GOODPUT_LIMIT_MICROS ? 250 : bound / 10))
            .toArray();

    private LatencyScale() {}

    static byte encodeLatency(int latencyMicros) {
        int index = Arrays.binarySearch(UPPER_BOUNDS_MICROS, latencyMicros);
        return (byte) (index >= 0 ? index : -index - 1);
    }

    static int decodeLatency(byte code) {
        return UPPER_BOUNDS_MICROS[Byte.toUnsignedInt(code)];
    }
}
