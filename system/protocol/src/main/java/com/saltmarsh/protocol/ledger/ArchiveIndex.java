package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.wire.Since;
import java.util.List;

/**
 * The records that the receipt archive holds. It never changes. {@link ArchiveLayout} defines scoped and legacy keys.
 *
 * @param latestExtents those that were added last, which an outdated copy of the archive lacks
 * @param removalCount counts the updates that have removed unpruned records
 * @param clusterId that of the scoped keys, which a backup of a release before 0.3.0 has nowhere else
 * @param scopedExtents those of {@code extents} that have scoped keys
 * @param formerLegacyExtents unpruned records that were indexed under legacy keys, whose objects a rescan may find again
 */
public record ArchiveIndex(
        List<Extent> extents,
        @Since(3) List<Extent> latestExtents,
        @Since(3) long removalCount,
        @Since(4) long clusterId,
        @Since(4) List<Extent> scopedExtents,
        @Since(4) List<Extent> formerLegacyExtents) {
    static final ArchiveIndex EMPTY = new ArchiveIndex(List.of(), List.of(), 0);

    /** Creates an index with only legacy keys. */
    ArchiveIndex(List<Extent> extents, List<Extent> latestExtents, long removalCount) {
        this(extents, latestExtents, removalCount, 0, List.of(), List.of());
    }

    public List<Extent> listLegacyExtents() {
        return Extent.subtractExtents(extents, scopedExtents);
    }

    /** Returns the records whose legacy keys belong to this cluster, whether or not their objects exist. */
    public List<Extent> listOwnedLegacyExtents() {
        return Extent.mergeExtents(listLegacyExtents(), formerLegacyExtents);
    }

    ArchiveIndex withUpdate(AdminCommand.UpdateArchive update, PrunedReceipts pruned) {
        boolean isRemoval = !Extent.subtractExtents(update.removedExtents(), pruned.listExtents())
                .isEmpty();
        List<Extent> newExtents = Extent.subtractExtents(update.addedExtents(), extents);
        List<Extent> changedExtents = Extent.mergeExtents(update.addedExtents(), update.removedExtents());
        // An entry of an earlier release names no cluster, and must give the state that its release's snapshot has.
        boolean hasClusterId = update.clusterId() != 0;
        return new ArchiveIndex(
                Extent.subtractExtents(Extent.mergeExtents(extents, update.addedExtents()), update.removedExtents()),
                Extent.subtractExtents(newExtents.isEmpty() ? latestExtents : newExtents, update.removedExtents()),
                removalCount + (isRemoval ? 1 : 0),
                hasClusterId ? update.clusterId() : clusterId,
                Extent.mergeExtents(
                        Extent.subtractExtents(scopedExtents, changedExtents),
                        Extent.subtractExtents(update.scopedExtents(), update.removedExtents())),
                hasClusterId ? listFormerLegacyExtents(changedExtents, pruned) : formerLegacyExtents);
    }

    private List<Extent> listFormerLegacyExtents(List<Extent> changedExtents, PrunedReceipts pruned) {
        return Extent.subtractExtents(
                Extent.mergeExtents(formerLegacyExtents, Extent.intersectExtents(listLegacyExtents(), changedExtents)),
                pruned.listExtents());
    }
}
