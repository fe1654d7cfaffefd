package com.saltmarsh.faultsuite;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class FaultSuiteIT {
    @Test
    void chargesEveryBidOnceWhenBothEndsOfAStreamAreKilled() {
        int exitStatus = new CommandLine(new FaultSuite())
                .execute("--safety-only", "--output-dir=target", "kill-gateway-and-bidder");

        assertEquals(0, exitStatus);
    }
}
