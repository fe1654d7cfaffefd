package com.saltmarsh.faultsuite;

/** How soon money must be spendable and reports current. Times count from the fault, except in {@link #AFTER_REPAIR}. */
enum RecoveryLimits {
    ONE_NODE(3_000, 2_000),
    GATEWAY(5_000, 2_000),
    /** An election and a fence may follow each other, so reports get the limit of one node twice. */
    SEVERAL_NODES(5_000, 4_000),
    /** Both ends of a stream are unreachable, and its witnesses close it. No money may be in doubt at any time. */
    WITNESSED(5_000, 4_000),
    /** The wallet has no quorum, or both ends of a stream and too many of its witnesses are unreachable. */
    AFTER_REPAIR(5_000, 5_000);

    final long moneyMillis;
    final long reportMillis;

    RecoveryLimits(long moneyMillis, long reportMillis) {
        this.moneyMillis = moneyMillis;
        this.reportMillis = reportMillis;
    }
}
