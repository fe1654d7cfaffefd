package com.saltmarsh.protocol.message;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.saltmarsh.protocol.model.CatalogEntry;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.protocol.model.TokenTable;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Anything that one node sends to another. Messages are immutable. */
public sealed interface Message
        permits StreamMessage,
                CellMessage,
                BidderMessage,
                WitnessMessage,
                DelegateMessage,
                Message.LeaderAnnouncement,
                Message.OutageNotice,
                Message.ReplicaIdentity,
                Message.ReplicaList,
                Message.TokenList,
                Message.TokenRequest,
                Message.TokenLease,
                Message.ReplicaProbe,
                Message.ProbeReply,
                Message.LatencyProbe,
                Message.LatencyReply,
                Message.PingInterval,
                Message.CatalogRequest,
                Message.CatalogDelta {
    /**
     * Wallet leader to every gateway and bidder, after an election and on each new connection.
     *
     * @param restoreId changes with each restore, after which terms, campaign indexes and revisions are used again
     */
    record LeaderAnnouncement(long term, long commitIndex, long restoreId) implements Message {}

    /** Wallet leader to every gateway and bidder, when no cell can bid any more, and on each new connection while that lasts. */
    record OutageNotice() implements Message {}

    /**
     * Wallet leader to every gateway and bidder, before its {@link LeaderAnnouncement} and on a change. Any replica also
     * sends it before a {@link TokenLease}, if the table has changed since the last one on that connection.
     */
    record TokenList(TokenTable tokens) implements Message {}

    /** To every replica: periodically from a gateway, and from a bidder before it answers a call that needs a token. */
    record TokenRequest(long sentNanos) implements Message {}

    /** The answer to a {@link TokenRequest}, from a replica whose own token lease lasts {@code remainingNanos} more. */
    record TokenLease(long sentNanos, long remainingNanos) implements Message {}

    /** A replica's first message on each connection. Several addresses can reach one {@code processId}. */
    record ReplicaIdentity(long processId) implements Message {}

    /** Any replica to every gateway and bidder, on connection and on a change. A node connects to all replicas. */
    record ReplicaList(List<String> peerAddresses, long restoreId) implements Message {}

    /**
     * A gateway or bidder to every replica, repeatedly while the leader is silent. A gateway also sends one on connection.
     *
     * @param answeredCount the consecutive probes of this silence that the receiver has answered
     */
    record ReplicaProbe(NodeInfo.Role role, long incarnation, int answeredCount) implements Message {}

    /** Any replica's answer to a {@link ReplicaProbe}. */
    record ProbeReply() implements Message {}

    /** A gateway to every replica, once per {@link #INTERVAL}. */
    record LatencyProbe(long sentNanos, boolean isFasterThanLeader) implements Message {
        public static final Duration INTERVAL = Duration.ofSeconds(1);
    }

    /** Any replica's answer to a {@link LatencyProbe}. It {@code isBusy} while a burst of grant requests can delay its packets. */
    record LatencyReply(long sentNanos, boolean isBusy) implements Message {}

    /** Any replica to a node: from now on, both ends ping the idle connection once in this many liveness checks. */
    record PingInterval(int checkCount) implements Message {}

    /**
     * Asks for one {@link CatalogDelta}, which is sent as soon as the source is past {@code afterVersion}.
     *
     * @param completeVersion the latest version at which the follower had every campaign's current revision
     */
    record CatalogRequest(long afterVersion, long completeVersion) implements Message {}

    /** Catalog entries in revision order. They are compressed once for each version, however many connections send this delta. */
    final class CatalogDelta implements Message, Writable {
        private static final Codec<CatalogEntry> ENTRY_CODEC = Codecs.deriveCodec(CatalogEntry.class);
        private static final int MAX_UNCOMPRESSED_BYTES = 32 << 20;

        private final List<CatalogEntry> entries;
        private final long ledgerVersion;
        private volatile List<Encoding> encodings = List.of();

        private record Encoding(int formatVersion, int uncompressedSize, byte[] compressedEntries) {}

        public CatalogDelta(List<CatalogEntry> entries, long ledgerVersion) {
            this.entries = entries;
            this.ledgerVersion = ledgerVersion;
        }

        /** Returns the latest revision that the source knows of, which bounds those that replace omitted entries. */
        public long getLedgerVersion() {
            return ledgerVersion;
        }

        public List<CatalogEntry> getEntries() {
            return entries;
        }

        @Override
        public void write(WireWriter output) {
            Encoding encoding = encodeEntries(output.getFormatVersion());
            output.writeInt(encoding.uncompressedSize());
            output.writeBytes(encoding.compressedEntries());
            output.writeLong(ledgerVersion);
        }

        /** Concurrent calls can compress twice, which is harmless. */
        private Encoding encodeEntries(int formatVersion) {
            List<Encoding> knownEncodings = encodings;
            for (Encoding encoding : knownEncodings) {
                if (encoding.formatVersion() == formatVersion) {
                    return encoding;
                }
            }
            int byteCount = entries.stream()
                    .mapToInt(entry -> entry.definition().getByteCount())
                    .sum();
            var uncompressed = new WireWriter(byteCount + 64 * entries.size() + 1);
            uncompressed.setFormatVersion(formatVersion);
            uncompressed.writeList(entries, ENTRY_CODEC.writer());
            var encoding =
                    new Encoding(formatVersion, uncompressed.size(), Zstd.compress(uncompressed.toByteArray(), 1));
            encodings =
                    Stream.concat(knownEncodings.stream(), Stream.of(encoding)).toList();
            return encoding;
        }

        @Override
        public String toString() {
            return "CatalogDelta" + entries;
        }

        public static CatalogDelta read(WireReader input) {
            int size = input.readInt();
            if (size < 0 || size > MAX_UNCOMPRESSED_BYTES) {
                throw new WireFormatException(
                        "catalog delta size=%d exceeds limit=%d".formatted(size, MAX_UNCOMPRESSED_BYTES));
            }
            try {
                var uncompressed = new WireReader(Zstd.decompress(input.readBytes(), size));
                uncompressed.setFormatVersion(input.getFormatVersion());
                return new CatalogDelta(uncompressed.readList(ENTRY_CODEC.reader()), input.readLong());
            } catch (ZstdException exception) {
                throw new WireFormatException("catalog delta cannot be decompressed: " + exception.getMessage());
            }
        }
    }
}
