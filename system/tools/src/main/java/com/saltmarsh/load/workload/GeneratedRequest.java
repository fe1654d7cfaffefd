package com.saltmarsh.load.workload;

import java.util.HexFormat;
import java.util.List;

/**
 * A bid request with one {@code imp}, before {@link Workload#writeJson} renders it.
 *
 * @param id random bits, which also give the user's id and select the gateway
 */
public record GeneratedRequest(long id, AdPlacement placement, String country, int deviceType, List<String> segments) {
    public static final String IMPRESSION_ID = "1";

    /** Returns the OpenRTB request id. */
    public String formatId() {
        return HexFormat.of().toHexDigits(id);
    }
}
