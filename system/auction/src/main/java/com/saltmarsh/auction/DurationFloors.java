package com.saltmarsh.auction;

import com.saltmarsh.openrtb.BidRequest;
import com.saltmarsh.openrtb.Impression;
import com.saltmarsh.openrtb.Impression.Floors;
import com.saltmarsh.openrtb.Spans;

/** Computes the floors that {@code mincpmpersec} and {@code durfloors} set. Where several apply, the highest counts. */
final class DurationFloors {
    private DurationFloors() {}

    /** Returns the highest floor of any video from {@code minSeconds} to {@code maxSeconds}, which are positive. */
    static long computeFloorMicros(BidRequest request, Floors floors, int minSeconds, int maxSeconds) {
        if (floors.nanosPerSecond >= Long.MAX_VALUE / maxSeconds) {
            return Impression.UNREACHABLE_FLOOR;
        }
        long floorMicros = Math.ceilDiv(floors.nanosPerSecond * maxSeconds, Floors.NANOS_PER_MICRO);
        int end = Spans.getEnd(floors.durationRanges);
        for (int index = Spans.getStart(floors.durationRanges); index < end; index += Floors.ELEMENTS_PER_RANGE) {
            if (maxSeconds >= request.getElement(index) && minSeconds <= request.getElement(index + 1)) {
                floorMicros = Math.max(floorMicros, request.getElement(index + 2));
            }
        }
        return floorMicros;
    }
}
