package com.saltmarsh.receipt.storage;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.receipt.archive.ObjectStore;
import java.io.IOException;
import java.util.List;

/**
 * What shows that a node's {@code --archive} is the cluster's archive, and not an empty mount point, an outdated copy or another prefix.
 *
 * @param indexedExtents unpruned records of the ledger's index, of which the node must find at least one
 * @param latestExtents those that were archived last, of each of which the node must find the last record
 * @param probeName while there are none, an empty object that other nodes have found; otherwise empty
 */
public record ArchiveEvidence(List<Extent> indexedExtents, List<Extent> latestExtents, String probeName) {
    /** The node must still have the storage in which it last found other evidence. */
    public static final ArchiveEvidence NONE = new ArchiveEvidence(List.of(), List.of(), "");

    static final String PROBE_DIRECTORY = "probe";
    static final String REMEDY = "mount the archive, and give every node the same --archive";

    public static ArchiveEvidence ofProbe(String probeName) {
        return new ArchiveEvidence(List.of(), List.of(), probeName);
    }

    /** Throws unless {@code objects} has this evidence. With {@code allowLostObjects}, a log's directory suffices. */
    void requirePresent(ObjectStore objects, ArchiveLayout layout, boolean allowLostObjects) throws IOException {
        if (!probeName.isEmpty()) {
            if (!objects.listNames(PROBE_DIRECTORY, probeName.substring(0, probeName.length() - 1))
                    .contains(probeName)) {
                throw new IOException("this node's archive lacks an object that other nodes share; " + REMEDY);
            }
            return;
        }
        try (var reader = new ArchiveReader(objects, layout)) {
            for (Extent extent : layout.splitByDirectory(indexedExtents)) {
                if (reader.listNames(extent.leaseId(), extent.firstPosition()).stream()
                                .anyMatch(name -> name.firstPosition() <= extent.lastPosition())
                        || (allowLostObjects
                                && !objects.isDirectoryAbsent(
                                        layout.formatDirectory(extent.leaseId(), extent.firstPosition())))) {
                    requireLatestExtents(reader);
                    return;
                }
            }
        }
        throw new IOException("this node's archive has none of the archived records; " + REMEDY);
    }

    private void requireLatestExtents(ArchiveReader reader) throws IOException {
        for (Extent extent : latestExtents) {
            if (reader.listNames(extent.leaseId(), extent.lastPosition()).stream()
                    .noneMatch(name -> name.firstPosition() <= extent.lastPosition())) {
                throw new IOException(
                        "this node's archive lacks the end of %s, and may be an outdated copy; %s. If the object is lost, run rescan-archive"
                                .formatted(extent, REMEDY));
            }
        }
    }
}
