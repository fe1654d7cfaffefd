package com.saltmarsh.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.util.Utils;
import com.saltmarsh.raft.RaftTransport.TrafficClass;
import com.saltmarsh.security.PrivateFiles;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces damaged attached files by intact copies, and serves this replica's files to peers that do so. Thread-safe. */
final class AttachedFileCopier {
    private static final Logger LOG = LoggerFactory.getLogger(AttachedFileCopier.class);
    private static final long TIMEOUT_MILLIS = 10_000;

    private final Path snapshotRoot;
    private final RaftTransport transport;
    private final StateMachine<?, ?> stateMachine;
    private final LongSupplier clusterId;
    private final Supplier<List<String>> peerLister;

    AttachedFileCopier(
            RaftConfig config,
            RaftTransport transport,
            StateMachine<?, ?> stateMachine,
            LongSupplier clusterId,
            Supplier<List<String>> peerLister) {
        this.snapshotRoot = config.dataDirectory().resolve(JRaftNode.DIRECTORY_NAME, "snapshot");
        this.transport = transport;
        this.stateMachine = stateMachine;
        this.clusterId = clusterId;
        this.peerLister = peerLister;
    }

    /** Returns the chunk at the requested offset. A chunk below the full size is the last. Blocks. */
    byte[] readChunk(WireReader request) throws IOException {
        String name = request.readString();
        long offset = request.readLong();
        Path file = stateMachine
                .findAttachedFile(name)
                .orElseThrow(() -> new RaftRequestException(RaftError.ENOENT, "this replica has no file=" + name));
        if (offset == 0 && !ChecksummedFile.isIntact(file)) {
            stateMachine.reportDamagedFile(name);
            throw new RaftRequestException(RaftError.ENOENT, "this replica has no intact file=" + name);
        }
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(offset);
            return input.readNBytes(JRaftNode.MAX_REQUEST_BYTES);
        }
    }

    /**
     * Verifies a file of the leader's snapshot. If no replica has an intact copy, the damaged one is kept and reported,
     * because refusing the snapshot would also keep the rest of the state from being replicated.
     */
    void verifyDownload(Path file) {
        if (!ChecksummedFile.isIntact(file) && !repairFile(file)) {
            stateMachine.reportDamagedFile(file.getFileName().toString());
        }
    }

    /** Replaces {@code file} by the copy of the last snapshot or of a peer. Returns false if none is intact. Blocks. */
    boolean repairFile(Path file) {
        String name = file.getFileName().toString();
        Path copy = file.resolveSibling(name + ".copy");
        try {
            PrivateFiles.createDirectory(Objects.requireNonNull(file.getParent()));
            Files.deleteIfExists(copy);
            if (SnapshotFiles.tryLinkIntactCopy(snapshotRoot, name, copy) || downloadIntactCopy(name, copy)) {
                Utils.atomicMoveFile(copy.toFile(), file.toAbsolutePath().toFile(), true);
                LOG.warn("Replaced the damaged file={} by an intact copy", file);
                return true;
            }
        } catch (IOException exception) {
            LOG.warn("Cannot repair file={}: {}", file, exception.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            FileUtils.deleteQuietly(copy.toFile());
        }
        return false;
    }

    private boolean downloadIntactCopy(String name, Path copy) throws IOException, InterruptedException {
        // Every peer is asked, so that the one whose snapshot had the damaged file repairs it too.
        Map<String, CompletableFuture<byte[]>> firstChunks = new LinkedHashMap<>();
        peerLister.get().forEach(peer -> firstChunks.put(peer, requestChunk(peer, name, 0)));
        for (var firstChunk : firstChunks.entrySet()) {
            try {
                byte[] chunk = firstChunk.getValue().get();
                try (OutputStream output = Files.newOutputStream(copy)) {
                    output.write(chunk);
                    for (long offset = chunk.length;
                            chunk.length == JRaftNode.MAX_REQUEST_BYTES;
                            offset += chunk.length) {
                        chunk = requestChunk(firstChunk.getKey(), name, offset).get();
                        output.write(chunk);
                    }
                }
                Utils.fsync(copy.toFile());
                if (ChecksummedFile.isIntact(copy)) {
                    return true;
                }
            } catch (ExecutionException exception) {
                LOG.debug("Cannot copy file={} from replica={}: {}", name, firstChunk.getKey(), exception.getMessage());
            }
        }
        return false;
    }

    private CompletableFuture<byte[]> requestChunk(String peer, String name, long offset) {
        var request = new WireWriter();
        request.writeString(name);
        request.writeLong(offset);
        return transport.sendRequest(
                peer,
                TrafficClass.DATA,
                RequestType.READ_ATTACHED_FILE,
                clusterId.getAsLong(),
                request.toByteArray(),
                TIMEOUT_MILLIS);
    }
}
