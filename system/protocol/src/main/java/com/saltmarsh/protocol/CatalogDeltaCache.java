package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.Catalog;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;

/** Gives the followers of one catalog the same deltas, so that the event loop compresses each only once. */
public final class CatalogDeltaCache {
    /** Followers share their deltas while they are at most this many entries apart. */
    private static final int MAX_ENTRY_COUNT = 1 << 16;

    /**
     * A bidder indexes this much of long lists in about 1 ms. For an array over 256 KiB, a gateway's collector would commit
     * 32 MiB at once. See journal/catalog-deltas.md.
     */
    private static final int DELTA_BYTES = 96 << 10;

    /** A gateway copies the lists that an edit omits, which is this much faster than receiving them. */
    private static final int COPIED_BYTES_PER_SENT_BYTE = 16;

    /** Past {@code maxCatalogVersion}, a new delta could carry more entries. */
    private record CachedDelta(CatalogDelta delta, long maxCatalogVersion) {}

    private final int deltaSize;
    private final UnaryOperator<CatalogEntry> entryMapper;
    private final LinkedHashMap<CatalogRequest, CachedDelta> deltasByRequest = new LinkedHashMap<>();

    /** A delta has up to {@code deltaSize} results of {@code entryMapper}, and only a single one exceeds {@link #DELTA_BYTES}. */
    public CatalogDeltaCache(int deltaSize, UnaryOperator<CatalogEntry> entryMapper) {
        this.deltaSize = deltaSize;
        this.entryMapper = entryMapper;
    }

    /**
     * Returns the delta that answers {@code request}, whose {@code afterVersion} must be below the catalog's version. Like a delta that
     * the network delayed, it can have entries that a later delta replaces.
     */
    public CatalogDelta getDelta(Catalog catalog, CatalogRequest request) {
        CachedDelta cached = deltasByRequest.get(request);
        if (cached == null || catalog.getVersion() > cached.maxCatalogVersion()) {
            cached = createDelta(catalog, request);
            deltasByRequest.putLast(request, cached);
            if (deltasByRequest.size() > MAX_ENTRY_COUNT / deltaSize) {
                deltasByRequest.pollFirstEntry();
            }
        }
        return cached.delta();
    }

    /** A delta ends at a multiple of {@code deltaSize} if it can, so that followers at different versions converge. */
    private CachedDelta createDelta(Catalog catalog, CatalogRequest request) {
        Iterator<CatalogEntry> iterator = catalog.streamChanges(request.afterVersion(), request.completeVersion())
                .map(entryMapper)
                .iterator();
        List<CatalogEntry> changes = new ArrayList<>();
        for (int byteCount = 0; changes.size() < deltaSize && iterator.hasNext(); ) {
            CatalogEntry change = iterator.next();
            int copiedByteCount =
                    catalog.getEntry(change.campaignIndex()).definition().matchingBytes().length;
            byteCount += Math.max(change.definition().getByteCount(), copiedByteCount / COPIED_BYTES_PER_SENT_BYTE);
            if (byteCount > DELTA_BYTES && !changes.isEmpty()) {
                break;
            }
            changes.add(change);
        }
        long lastRevision = changes.getLast().revision();
        long alignedRevision = lastRevision - lastRevision % deltaSize;
        boolean isLastDelta = lastRevision == catalog.getVersion();
        long endRevision =
                isLastDelta || alignedRevision < changes.getFirst().revision() ? lastRevision : alignedRevision;
        List<CatalogEntry> entries = changes.stream()
                .filter(entry -> entry.revision() <= endRevision)
                .toList();
        return new CachedDelta(
                new CatalogDelta(entries, catalog.getLedgerVersion()), isLastDelta ? lastRevision : Long.MAX_VALUE);
    }
}
