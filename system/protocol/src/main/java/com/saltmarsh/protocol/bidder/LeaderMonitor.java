package com.saltmarsh.protocol.bidder;

import com.saltmarsh.protocol.Clock;
import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ReplicaProber;
import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.WalletLink;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;

/** Probes the wallet's replicas while a bidder cannot reach their leader. */
final class LeaderMonitor {
    /** Longer than an election, which the probes of thousands of bidders would delay. */
    private static final Duration PROBE_DELAY = Duration.ofMillis(500);

    /** Short enough for a transfer of the leadership to precede the end of this bidder's stream. */
    private static final Duration PING_TIMEOUT = Duration.ofMillis(250);

    private final WalletLink wallet;
    private final Ticker ticker;
    private final ReplicaProber prober;
    private long lastConnectedNanos;

    LeaderMonitor(NodeInfo node, Clock clock, Ticker ticker, WalletLink wallet) {
        this.wallet = wallet;
        this.ticker = ticker;
        prober = new ReplicaProber(node, clock);
    }

    /** Returns false if {@code message} is not about the probes. */
    boolean tryAcceptMessage(Connection connection, Message message) {
        if (message instanceof Message.ReplicaList) {
            prober.addReplica(connection);
        } else if (message instanceof Message.ProbeReply) {
            prober.onProbeReply(connection);
        } else {
            return false;
        }
        return true;
    }

    void onClosed(Connection connection) {
        prober.onClosed(connection);
    }

    boolean isLeaderReachable() {
        return wallet.isLeaderReachable(PING_TIMEOUT);
    }

    /** {@code needsLeader} is false while the bidder would accept no stream. */
    void onTick(boolean needsLeader) {
        if (wallet.isConnected()) {
            lastConnectedNanos = ticker.getRunningNanos();
        }
        boolean isLeaderSilent =
                wallet.isConnected() ? !isLeaderReachable() : ticker.hasElapsed(lastConnectedNanos, PROBE_DELAY);
        if (!isLeaderSilent || !needsLeader) {
            prober.endSilence();
        }
        prober.sendProbesIfDue();
    }
}
