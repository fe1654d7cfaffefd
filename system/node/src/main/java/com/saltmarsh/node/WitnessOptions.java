package com.saltmarsh.node;

import com.saltmarsh.process.UsageException;
import com.saltmarsh.protocol.model.WitnessPolicy;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line form of {@link WitnessPolicy}. */
public final class WitnessOptions {
    private static final int MAX_WITNESS_COUNT = 8;

    @Option(
            names = "--witnesses",
            paramLabel = "W",
            description =
                    "How many other bidders stand ready to copy each bidder's offers; 0 turns witnesses off. Default: ${DEFAULT-VALUE}.")
    private int witnessCount = WitnessPolicy.DEFAULT.witnessCount();

    @Option(
            names = "--witness-acks",
            paramLabel = "A",
            description =
                    "How many witnesses must hold a bid before it is sent. No money is in doubt after the loss of the gateway and any A other machines. Default: half of W, rounded up.")
    private @Nullable Integer ackCount;

    public WitnessPolicy toPolicy() {
        if (witnessCount < 0 || witnessCount > MAX_WITNESS_COUNT) {
            throw new UsageException("--witnesses=%d must be from 0 to %d".formatted(witnessCount, MAX_WITNESS_COUNT));
        }
        int minAckCount = Math.min(1, witnessCount);
        if (ackCount != null && (ackCount < minAckCount || ackCount > witnessCount)) {
            throw new UsageException("--witness-acks=%d must be from %d to --witnesses=%d"
                    .formatted(ackCount, minAckCount, witnessCount));
        }
        return new WitnessPolicy(witnessCount, Objects.requireNonNullElse(ackCount, Math.ceilDiv(witnessCount, 2)));
    }
}
