package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.wire.Since;
import java.util.List;

/**
 * The records that the receipt archive holds. It never changes.
 *
 * @param latestExtents those that were added last, which an outdated copy of the archive lacks
 * @param removalCount counts the updates that have removed unpruned records
 */
public record ArchiveIndex(
        List<Extent> extents,
        @Since(3) List<Extent> latestExtents,
        @Since(3) long removalCount) {
    static final ArchiveIndex EMPTY = new ArchiveIndex(List.of(), List.of(), 0);

    ArchiveIndex withUpdate(AdminCommand.UpdateArchive update, PrunedReceipts pruned) {
        boolean isRemoval = !Extent.subtractExtents(update.removedExtents(), pruned.listExtents())
                .isEmpty();
        List<Extent> newExtents = Extent.subtractExtents(update.addedExtents(), extents);
        return new ArchiveIndex(
                Extent.subtractExtents(Extent.mergeExtents(extents, update.addedExtents()), update.removedExtents()),
                Extent.subtractExtents(newExtents.isEmpty() ? latestExtents : newExtents, update.removedExtents()),
                removalCount + (isRemoval ? 1 : 0));
    }
}
