package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/** Gives the followers of one catalog the same deltas, so that the event loop compresses each only once. */
public final class CatalogDeltaCache {
    /** Followers share their deltas while they are at most this many entries apart. */
    private static final int MAX_ENTRY_COUNT = 1 << 16;

    /** Past {@code maxCatalogVersion}, a new delta could carry more entries. */
    private record CachedDelta(CatalogDelta delta, int maxCatalogVersion) {}

    private final int deltaSize;
    private final UnaryOperator<CatalogEntry> entryMapper;
    private final Int2ObjectLinkedOpenHashMap<CachedDelta> deltasByVersion = new Int2ObjectLinkedOpenHashMap<>();

    /** A delta has up to {@code deltaSize} entries, each the result of {@code entryMapper}. */
    public CatalogDeltaCache(int deltaSize, UnaryOperator<CatalogEntry> entryMapper) {
        this.deltaSize = deltaSize;
        this.entryMapper = entryMapper;
    }

    /**
     * Returns the delta that follows {@code afterVersion}, which must be below the catalog's version. Like a delta that
     * the network delayed, it can have entries that a later delta replaces.
     */
    public CatalogDelta getDelta(Catalog catalog, int afterVersion) {
        CachedDelta cached = deltasByVersion.get(afterVersion);
        if (cached == null || catalog.getVersion() > cached.maxCatalogVersion()) {
            cached = createDelta(catalog, afterVersion);
            deltasByVersion.putAndMoveToLast(afterVersion, cached);
            if (deltasByVersion.size() > MAX_ENTRY_COUNT / deltaSize) {
                deltasByVersion.removeFirst();
            }
        }
        return cached.delta();
    }

    /** A delta ends at a multiple of {@code deltaSize} if it can, so that followers at different versions converge. */
    private CachedDelta createDelta(Catalog catalog, int afterVersion) {
        List<CatalogEntry> changes = catalog.listChanges(afterVersion, deltaSize);
        int lastRevision = changes.getLast().revision();
        int alignedRevision = lastRevision - lastRevision % deltaSize;
        boolean isLastDelta = lastRevision == catalog.getVersion();
        int endRevision =
                isLastDelta || alignedRevision < changes.getFirst().revision() ? lastRevision : alignedRevision;
        List<CatalogEntry> entries = changes.stream()
                .filter(entry -> entry.revision() <= endRevision)
                .map(entryMapper)
                .toList();
        return new CachedDelta(new CatalogDelta(entries), isLastDelta ? lastRevision : Integer.MAX_VALUE);
    }
}
