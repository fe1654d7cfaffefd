package com.saltmarsh.cli;

import com.saltmarsh.process.UsageException;
import com.saltmarsh.transport.Address;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that gateways and bidders share. */
final class CellMemberOptions {
    private static final long MAX_MILLIS = 600_000;

    @Option(
            names = "--wallets",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:SALTMARSH_WALLETS}",
            description =
                    "The peer addresses of wallet replicas; the others are discovered. Default: $SALTMARSH_WALLETS.")
    private List<Address> walletAddresses;

    @Option(
            names = "--warm-up-ms",
            paramLabel = "MS",
            description =
                    "How long synthetic requests compile the bid path before the node takes requests; 0 skips them. A node that joins near saturation needs about 10000. Default: 3000 for a gateway, 500 for a bidder, or 7000 with a pricer.")
    private @Nullable Long warmUpMillis;

    @Option(
            names = "--drain-timeout-ms",
            paramLabel = "MS",
            defaultValue = "10000",
            description =
                    "How long a drain waits for the wallet before it exits with status 1. Default: ${DEFAULT-VALUE}.")
    private long drainTimeoutMillis;

    List<Address> getWalletAddresses() {
        return walletAddresses;
    }

    Duration getWarmUpLimit(Duration defaultLimit) {
        return warmUpMillis == null ? defaultLimit : toDuration("--warm-up-ms", warmUpMillis, 0);
    }

    Duration getDrainTimeout() {
        return toDuration("--drain-timeout-ms", drainTimeoutMillis, 1);
    }

    static Duration toDuration(String optionName, long millis, long minMillis) {
        if (millis < minMillis || millis > MAX_MILLIS) {
            throw new UsageException(
                    "%s=%d must be from %d to %d".formatted(optionName, millis, minMillis, MAX_MILLIS));
        }
        return Duration.ofMillis(millis);
    }
}
