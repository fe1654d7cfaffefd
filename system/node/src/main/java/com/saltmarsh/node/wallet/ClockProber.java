package com.saltmarsh.node.wallet;

import com.saltmarsh.protocol.wallet.ClockReading;
import com.saltmarsh.protocol.wallet.Timekeeper;
import com.saltmarsh.raft.RaftLog;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Reads the clocks of the other members. It uses the Raft port, so a leader with a quorum gets a majority of readings. */
final class ClockProber {
    static final Codec<ClockReading> READING_CODEC = Codecs.deriveCodec(ClockReading.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A replica that has just started serves nothing until it knows ledger time. */
    private static final Duration START_INTERVAL = Duration.ofMillis(50);

    private final RaftLog log;
    private final String ownAddress;
    private final Timekeeper timekeeper;
    private final Executor replicaExecutor;

    ClockProber(RaftLog log, String ownAddress, Timekeeper timekeeper, Executor replicaExecutor) {
        this.log = log;
        this.ownAddress = ownAddress;
        this.timekeeper = timekeeper;
        this.replicaExecutor = replicaExecutor;
    }

    /** Runs until the thread is interrupted. */
    void runProbes() {
        while (!Thread.currentThread().isInterrupted()) {
            List<String> members = log.listMemberAddresses();
            replicaExecutor.execute(() -> timekeeper.setMembers(members, ownAddress));
            members.stream().filter(address -> !address.equals(ownAddress)).forEach(this::sendProbe);
            LockSupport.parkNanos((timekeeper.isSynchronized() ? ClockReading.INTERVAL : START_INTERVAL).toNanos());
        }
    }

    private void sendProbe(String address) {
        long requestNanos = timekeeper.getLedgerClock().getNanos();
        var _ = log.queryMember(address, TIMEOUT)
                .thenApply(READING_CODEC::decode)
                .thenAcceptAsync(reading -> timekeeper.onReading(address, reading, requestNanos), replicaExecutor);
    }
}
