package com.saltmarsh.raft;

import com.saltmarsh.security.ClusterTls;
import com.saltmarsh.transport.Address;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Runs an election, commits and a leadership transfer in a temporary group of two replicas inside this process. A follower
 * has otherwise never run that code, and loads it while bids wait for its first commit. See journal/failover.md.
 */
public final class RaftWarmUp {
    static final int TRANSFER_COUNT = 1;

    private static final Logger LOG = LoggerFactory.getLogger(RaftWarmUp.class);
    private static final String HOST = "127.0.0.1";
    private static final int ELECTION_TIMEOUT_MILLIS = 250;
    private static final int SNAPSHOT_INTERVAL_SECONDS = 3600;
    private static final int ENTRIES_PER_TERM = 32;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final List<Member> members = new ArrayList<>();
    private volatile @Nullable Throwable failure;

    private RaftWarmUp() {}

    /** A failure is only logged, because a cold replica is still correct. */
    public static void warmRaft(ClusterTls tls, Path dataDirectory) throws InterruptedException {
        long startNanos = System.nanoTime();
        try {
            long termCount = runGroup(tls, dataDirectory.resolve("warm-up.tmp"), TIMEOUT);
            long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            LOG.info("Warmed up with termCount={} in {} ms", termCount, elapsedMillis);
        } catch (IOException | TimeoutException exception) {
            LOG.warn("The warm-up failed, so this replica's first election may be slow: {}", exception.toString());
        }
    }

    /** Returns the group's last term. {@code directory} is deleted before and after. */
    static long runGroup(ClusterTls tls, Path directory, Duration timeout)
            throws IOException, InterruptedException, TimeoutException {
        FileUtils.deleteDirectory(directory.toFile());
        var warmUp = new RaftWarmUp();
        try (var transport = RaftTransport.createIsolated(tls);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            try {
                warmUp.startMembers(directory, transport, executor);
                return warmUp.runTransfers(timeout);
            } finally {
                warmUp.members.forEach(member -> member.log.close());
            }
        } finally {
            FileUtils.deleteQuietly(directory.toFile());
        }
    }

    private void startMembers(Path directory, RaftTransport transport, ExecutorService executor) throws IOException {
        List<String> addresses = findFreeAddresses();
        ClusterIdentity identity = ClusterIdentity.generateIdentity(directory, addresses);
        for (String address : addresses) {
            String name = "replica-" + members.size();
            Path dataDirectory = Files.createDirectories(directory.resolve(name));
            identity.store(dataDirectory);
            var config = new RaftConfig(
                    name, address, "", addresses, dataDirectory, ELECTION_TIMEOUT_MILLIS, SNAPSHOT_INTERVAL_SECONDS);
            members.add(new Member(config, transport, executor));
            members.getLast().log.start(Address.parse(address));
        }
    }

    private long runTransfers(Duration timeout) throws IOException, InterruptedException, TimeoutException {
        long startNanos = System.nanoTime();
        long lastTerm = 0;
        for (int transferCount = 0; transferCount <= TRANSFER_COUNT; Thread.sleep(2)) {
            if (failure != null) {
                throw new IOException(failure);
            }
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new TimeoutException(
                        "timeout=%d ms elapsed at transferCount=%d".formatted(timeout.toMillis(), transferCount));
            }
            for (Member member : members) {
                if (member.completedTerm > lastTerm) {
                    lastTerm = member.completedTerm;
                    if (transferCount++ < TRANSFER_COUNT) {
                        member.log.transferLeadership(Duration.ZERO);
                    }
                }
            }
        }
        return lastTerm;
    }

    private static List<String> findFreeAddresses() throws IOException {
        InetAddress host = InetAddress.ofLiteral(HOST);
        try (var first = new ServerSocket(0, 1, host);
                var second = new ServerSocket(0, 1, host)) {
            return List.of(HOST + ":" + first.getLocalPort(), HOST + ":" + second.getLocalPort());
        }
    }

    /** A replica that commits {@link #ENTRIES_PER_TERM} entries, one after another, in each term that it leads. */
    private final class Member implements StateMachine<byte[], byte[]> {
        private final RaftLog log;
        private long leaderTerm;
        private int appliedCount;
        private volatile long completedTerm;

        Member(RaftConfig config, RaftTransport transport, ExecutorService executor) {
            log = new RaftLog(config, transport, this, executor, cause -> failure = cause, NOPLogger.NOP_LOGGER);
        }

        @Override
        public void startLeading(long term) {
            leaderTerm = term;
            appliedCount = 0;
            log.appendEntry(term, new byte[100]);
        }

        @Override
        public void applyEntry(long index, long term, byte[] entry) {
            if (term != leaderTerm) {
                return;
            }
            if (++appliedCount < ENTRIES_PER_TERM) {
                log.appendEntry(term, entry);
            } else {
                completedTerm = term;
            }
        }

        @Override
        public void stopLeading() {}

        @Override
        public byte[] decodeEntry(byte[] entry) {
            return entry;
        }

        @Override
        public byte[] decodeSnapshot(WireReader snapshot) {
            return new byte[0];
        }

        @Override
        public Consumer<WireWriter> captureSnapshot() {
            return _ -> {};
        }

        @Override
        public void restoreSnapshot(byte[] snapshot) {}
    }
}
