package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.ledger.ClusterHistory;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireFormatException;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store's latest {@link Membership} of each ledger, so that no ledger erases the evidence of another. Thread-safe. */
public final class MembershipFiles {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipFiles.class);
    private static final String FILE_PREFIX = "membership-";
    /** The file of release 0.2.0, which holds only the last id and the gateways' names. */
    private static final String VERSION_1_FILE_NAME = FILE_PREFIX + "1";

    private static final String CLUSTER_CONFLICT =
            "another cluster; restore that cluster's wallet, or stop this node and move that directory away";
    private static final String RESTORE_CONFLICT =
            "a restored wallet that has replaced this one; start that wallet, or restore a backup";

    private static final Codec<Membership> CODEC =
            Codecs.deriveCodec(Membership.class).withClusterVersion();

    private final Path directory;
    private volatile String lastConflict = "";
    private volatile boolean isWalletVerified;
    private volatile List<NodeInfo> admittedGateways = List.of();

    MembershipFiles(Path directory) {
        this.directory = directory;
        String[] fileNames = directory.toFile().list((_, name) -> name.startsWith(FILE_PREFIX));
        isWalletVerified = fileNames == null || fileNames.length == 0;
    }

    /** Omits damaged files. It does not wait for a sync in progress, because files are replaced atomically. */
    public List<Membership> readMemberships() throws IOException {
        return FileAccess.listFiles(directory).stream()
                .filter(file -> file.getFileName().toString().startsWith(FILE_PREFIX))
                .flatMap(file -> readFile(file).stream())
                .toList();
    }

    /** Throws if this store belongs to another cluster than {@code ledger}, or to a later restore. Only a wallet's request may call it. */
    public void requireCurrentLedger(LedgerIdentity ledger) throws IOException {
        String conflict = findConflict(ledger);
        // A replaced wallet still polls the stores that it knew, although they serve its successor.
        if (!(isWalletVerified && conflict.equals(RESTORE_CONFLICT))) {
            lastConflict = conflict;
            isWalletVerified = conflict.isEmpty();
        }
        requireNoConflict(conflict);
    }

    /** Throws if this store belongs to another cluster than {@code ledger}. */
    public void requireSameCluster(LedgerIdentity ledger) throws IOException {
        requireNoConflict(findConflict(ledger).equals(CLUSTER_CONFLICT) ? CLUSTER_CONFLICT : "");
    }

    /** Returns the ledger of the latest membership, if there is one. */
    public Optional<LedgerIdentity> findLatestLedger() throws IOException {
        return readMemberships().stream().max(Membership.TIME_ORDER).map(LedgerIdentity::of);
    }

    /** Throws unless {@link #isWalletVerified}, because a gateway's requests name no ledger. */
    public void requireAcceptedLedger() throws IOException {
        requireNoConflict(lastConflict);
        if (!isWalletVerified) {
            throw new IOException("directory=%s takes no backups until the wallet leader has confirmed its cluster"
                    .formatted(directory));
        }
    }

    /** Returns false if this store has served a cluster, and this process's wallet is not known to be that cluster's. It does no I/O. */
    public boolean isWalletVerified() {
        return isWalletVerified;
    }

    private void requireNoConflict(String conflict) throws IOException {
        if (!conflict.isEmpty()) {
            throw new IOException("directory=%s has the receipts of %s".formatted(directory, conflict));
        }
    }

    private String findConflict(LedgerIdentity ledger) throws IOException {
        for (Membership stored : readMemberships()) {
            if (!ledger.isOfSameCluster(LedgerIdentity.of(stored))) {
                return CLUSTER_CONFLICT;
            }
            if (stored.restoreId() != ledger.restoreId()
                    && stored.lastId() > ledger.lastId()
                    && stored.history().clusterId() != 0) {
                return RESTORE_CONFLICT;
            }
        }
        return "";
    }

    /** Stores {@code membership} durably, unless a later one is stored: the sender can be an outdated leader. */
    public synchronized void storeMembership(Membership membership) throws IOException {
        requireCurrentLedger(LedgerIdentity.of(membership));
        Path file = directory.resolve(
                FILE_PREFIX + "%x-%x".formatted(membership.history().clusterId(), membership.restoreId()));
        if (readFile(file)
                .filter(stored -> Membership.TIME_ORDER.compare(stored, membership) >= 0)
                .isEmpty()) {
            var payload = new WireWriter();
            CODEC.write(membership, payload);
            Path temporaryFile = Files.write(
                    directory.resolve("membership.tmp"),
                    Block.concatenateBlocks(List.of(Block.encode(0, 1, 1, payload))),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            FileAccess.syncDirectory(directory);
        }
        admittedGateways = membership.listAdmittedGateways();
    }

    /** Returns whether the last membership that this process received admits {@code gateway}. */
    public boolean isAdmitted(NodeInfo gateway) {
        return admittedGateways.contains(gateway);
    }

    private static Optional<Membership> readFile(Path file) {
        try {
            Block block = Block.tryDecode(0, ByteBuffer.wrap(Files.readAllBytes(file)), 0);
            if (block == null) {
                throw new IOException("its checksum is wrong");
            }
            WireReader input = block.openPayload();
            if (file.endsWith(VERSION_1_FILE_NAME)) {
                long lastId = input.readLong();
                List<NodeInfo> gateways =
                        input.readList(_ -> new NodeInfo(NodeInfo.Role.GATEWAY, input.readString(), 0, "", "", "", ""));
                return Optional.of(new Membership(
                        0,
                        lastId,
                        0,
                        new ClusterHistory(0, 0, List.of(), false, List.of(), /* isComplete= */ false),
                        gateways,
                        List.of(),
                        List.of(),
                        0,
                        0,
                        List.of(),
                        List.of()));
            }
            return Optional.of(CODEC.read(input));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException | WireFormatException exception) {
            LOG.warn("Cannot read the membership file={}: {}", file, exception.toString());
            return Optional.empty();
        }
    }
}
