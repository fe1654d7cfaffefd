package com.saltmarsh.simulator.cluster;

import java.util.random.RandomGenerator;

/**
 * The delays of a healthy cluster.
 *
 * @param network one way, between any two nodes
 * @param sync one fdatasync of a receipt log
 * @param commit from the leader's append to the commit
 * @param iteration how long one event-loop iteration occupies a process; later inputs form the next batch
 */
public record Latencies(Distribution network, Distribution sync, Distribution commit, Distribution iteration) {
    /** A random delay. */
    public interface Distribution {
        long sampleNanos(RandomGenerator random);

        static Distribution createUniform(long minMicros, long maxMicros) {
            return random -> random.nextLong(minMicros * 1000, maxMicros * 1000 + 1);
        }
    }

    /** A network on which a grant and a quorum receipt together fit a deadline of 10 ms. */
    public static final Latencies DEFAULT = new Latencies(
            Distribution.createUniform(50, 600), Distribution.createUniform(100, 1500),
            Distribution.createUniform(300, 1500), Distribution.createUniform(5, 100));
}
