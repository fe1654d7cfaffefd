package com.saltmarsh.load.record;

import com.saltmarsh.load.workload.WorkloadSpec;

/**
 * Identifies one generator's part of a run.
 *
 * @param leaseTtlMillis as the wallet reported it; 0 if this generator did not use a wallet
 */
public record RunHeader(
        WorkloadSpec spec,
        int generatorIndex,
        long startEpochMillis,
        int warmupSeconds,
        double gatewaySkew,
        long leaseTtlMillis) {}
