package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.storage.ArchiveEvidence;
import com.saltmarsh.receipt.storage.ChangeFile;
import com.saltmarsh.receipt.storage.LedgerIdentity;
import com.saltmarsh.receipt.storage.LogScanner;
import com.saltmarsh.receipt.storage.Membership;
import com.saltmarsh.receipt.storage.SegmentArchiver;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.Service;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.util.List;

/** The protocol of a receipt store. A connection carries one request at a time, and each request gets one reply. */
public sealed interface StoreMessage {
    Service SERVICE = new Service("receipt-store");

    Codec<StoreMessage> CODEC = Codecs.deriveUnionCodec(List.of(
            Done.class,
            Failure.class,
            ListExtents.class,
            Extents.class,
            ReadBlocks.class,
            Blocks.class,
            CopyExtents.class,
            DeleteExtents.class,
            ListLogs.class,
            Logs.class,
            ScanLog.class,
            ScannedPage.class,
            StoreMembership.class,
            RunArchiveTask.class,
            ArchiveResult.class,
            ListArchive.class,
            ArchiveListing.class,
            CheckArchive.class,
            CreateArchiveProbe.class,
            DeleteArchiveProbe.class,
            MembershipStored.class,
            StoreChanges.class,
            ChangesStored.class,
            ReadChanges.class,
            Changes.class,
            ListLedgerExtents.class,
            ListClusterExtents.class,
            LeadingBlocks.class));

    /** The request succeeded, and its effect is durable. */
    record Done() implements StoreMessage {}

    /** The reply to any request that failed. */
    record Failure(String detail) implements StoreMessage {}

    /** Asks for {@link Extents}. */
    record ListExtents() implements StoreMessage {}

    /** Asks for {@link Extents}, and fails unless the store belongs to {@code ledger}. */
    record ListLedgerExtents(LedgerIdentity ledger) implements StoreMessage {}

    /** A gateway's request for {@link Extents}, which fails if the store has served another cluster than that of {@code ledger}. */
    record ListClusterExtents(LedgerIdentity ledger) implements StoreMessage {}

    /**
     * Everything that a store holds.
     *
     * @param damagedLogs how far the logs of its damaged files are known to have reached
     * @param archiveFailure empty unless its last archiving round failed
     */
    record Extents(List<Extent> stored, List<Extent> damagedLogs, boolean hasArchive, String archiveFailure)
            implements StoreMessage {}

    /** Asks for {@link Blocks}, starting with the block that contains {@code position}. */
    record ReadBlocks(long leaseId, long position) implements StoreMessage {}

    /** Consecutive encoded blocks. As a request, it asks the store to keep them. */
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record Blocks(long leaseId, byte[] bytes) implements StoreMessage {}

    /**
     * The blocks before those of the next {@link Blocks} request, which syncs them too. It gets no reply. One large message
     * would stall a gateway, like any large array.
     */
    @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
    record LeadingBlocks(byte[] bytes) implements StoreMessage {
        /** The most that precede one request. */
        static final int MAX_COUNT = 7;
    }

    /** Asks the store to fetch {@code extents} from another store, as far as its rate limit allows in the duration. */
    record CopyExtents(Addressee source, List<Extent> extents, long durationMillis) implements StoreMessage {}

    /** Asks the store to delete records whose pruning the ledger has committed. */
    record DeleteExtents(LedgerIdentity ledger, List<Extent> extents) implements StoreMessage {}

    /** Asks for {@link Logs} from {@code firstLeaseId} on. */
    record ListLogs(long firstLeaseId) implements StoreMessage {}

    /**
     * What a restored ledger must know about a node.
     *
     * @param leaseIds the logs of which it has ever held records
     * @param wholeLogs the whole extent of each log whose end it can prove
     * @param hasOpenedLog its present process has had a lease
     */
    record Logs(List<Long> leaseIds, List<Extent> wholeLogs, boolean hasOpenedLog, List<Membership> memberships)
            implements StoreMessage {}

    /** Asks for a {@link ScannedPage}. */
    record ScanLog(LogScanner.Query query, ArchiveLayout archiveLayout) implements StoreMessage {}

    /** The result of a part of a scan. */
    record ScannedPage(LogScanner.Page page) implements StoreMessage {}

    /** Asks the store to keep {@code membership} for a restore. */
    record StoreMembership(Membership membership) implements StoreMessage {}

    /** The node has that membership or a later one on its disk. */
    record MembershipStored() implements StoreMessage {}

    /** Asks the store to append {@code page}, which may be empty, to a {@link ChangeFile}. */
    record StoreChanges(String fileName, ChangeFile.Page page) implements StoreMessage {}

    /** The durable state of that file. */
    record ChangesStored(ChangeFile.Status status) implements StoreMessage {}

    /** Asks for {@link Changes}. */
    record ReadChanges(String fileName, long offset) implements StoreMessage {}

    /** One page of a {@link ChangeFile}. */
    record Changes(ChangeFile.StoredPage stored) implements StoreMessage {}

    /** Asks a store that has an archive for an {@link ArchiveResult}. */
    record RunArchiveTask(LedgerIdentity ledger, SegmentArchiver.Task task) implements StoreMessage {}

    /** What a store did in one archiving round. */
    record ArchiveResult(SegmentArchiver.Result result) implements StoreMessage {}

    /** Asks a store that has an archive for the {@link ArchiveListing} after an earlier one's last name. */
    record ListArchive(long clusterId, boolean isLegacy, long leaseId, String afterName) implements StoreMessage {}

    /** A page of the archive's objects. */
    record ArchiveListing(SegmentArchiver.Listing listing) implements StoreMessage {}

    /** Succeeds if the store's archive has {@code evidence}, or with {@code allowLostObjects} can have had it. */
    record CheckArchive(ArchiveLayout layout, ArchiveEvidence evidence, boolean allowLostObjects)
            implements StoreMessage {}

    /** Asks the store to put an empty object in its archive. */
    record CreateArchiveProbe(String probeName) implements StoreMessage {}

    /** Asks the store to delete that object, and tells it whether enough nodes found it. */
    record DeleteArchiveProbe(String probeName, boolean isShared) implements StoreMessage {}
}
