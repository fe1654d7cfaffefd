package com.saltmarsh.load.workload;

/** Assigns requests to gateways, as a pure function of the request. */
public final class GatewayWeights {
    private final ZipfDistribution distribution;

    /** Gives gateway {@code k}, counted from 0, the weight {@code (k + 1)^-skew}. A {@code skew} of 0 is even. */
    public GatewayWeights(int gatewayCount, double skew) {
        distribution = new ZipfDistribution(gatewayCount, skew);
    }

    public int selectGatewayIndex(GeneratedRequest request) {
        return distribution.findRank((request.id() >>> 11) * 0x1p-53);
    }
}
