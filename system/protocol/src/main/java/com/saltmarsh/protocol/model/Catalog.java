package com.saltmarsh.protocol.model;

import com.saltmarsh.campaign.CampaignPart;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The campaign definitions, replicated from the wallet through the gateways to the bidders. A follower copies entries in
 * revision order, so a snapshot is the delta from version 0, and a follower can change its source at any time. An edit
 * that keeps a {@link CampaignPart} is sent without it to the followers that have that part.
 */
public final class Catalog implements Writable {
    private static final Codec<CatalogEntry> ENTRY_CODEC = Codecs.deriveCodec(CatalogEntry.class);
    private static final CatalogEntry ABSENT =
            new CatalogEntry(0, 0, new CampaignDefinition("", 0, 0, 0, new byte[0], new byte[0]));

    /** A definition of this size is hardly longer than a head, so it is always sent whole. */
    private static final int MAX_UNSPLIT_BYTES = 48;

    private static final List<CampaignPart> PARTS = List.of(CampaignPart.values());

    private PagedList<CatalogEntry> entries = new PagedList<>();
    /** The current entries only. A copy of the catalog builds this index at its first use. */
    private @Nullable NavigableMap<Long, CatalogEntry> entriesByRevision = new TreeMap<>();
    /** For each part of each campaign, a revision since which it has not changed. A snapshot does not store it. */
    private LongColumn partRevisions = new LongColumn();

    private PagedList<Integer> listIndexes = new PagedList<>();

    private long version;
    private long ledgerVersion;

    public long getVersion() {
        return version;
    }

    /** Returns the latest revision known to exist, which a follower may not have copied yet. */
    public long getLedgerVersion() {
        return Math.max(version, ledgerVersion);
    }

    public void setLedgerVersion(long ledgerVersion) {
        this.ledgerVersion = ledgerVersion;
    }

    public int size() {
        return entries.size();
    }

    /** Returns the indexes of the entries that are shared lists, deleted ones included. */
    public List<Integer> getListIndexes() {
        return listIndexes;
    }

    public int getCampaignCount() {
        return size() - listIndexes.size();
    }

    /** Returns the entry, whose revision is 0 if this follower has not copied it yet. */
    public CatalogEntry getEntry(int campaignIndex) {
        return entries.get(campaignIndex);
    }

    /** Stores {@code definition} as the next revision. Only the ledger, which sees every revision, may call this. */
    public void putDefinition(int campaignIndex, CampaignDefinition definition) {
        var entry = new CatalogEntry(campaignIndex, Math.incrementExact(version), definition);
        boolean isSplit = campaignIndex < size() && definition.getByteCount() > MAX_UNSPLIT_BYTES;
        storeEntry(
                entry,
                isSplit ? definition.findEqualParts(getEntry(campaignIndex).definition()) : Set.of());
    }

    /** Applies a result of {@link #streamChanges}, and returns the whole entry. */
    public CatalogEntry applyChange(CatalogEntry change) {
        Set<CampaignPart> keptParts = change.definition().findOmittedParts();
        CatalogEntry entry = keptParts.isEmpty()
                ? change
                : change.withDefinition(change.definition()
                        .withPartsOf(getEntry(change.campaignIndex()).definition(), keptParts));
        storeEntry(entry, keptParts);
        return entry;
    }

    public void putEntry(CatalogEntry entry) {
        storeEntry(entry, Set.of());
    }

    private void storeEntry(CatalogEntry entry, Set<CampaignPart> keptParts) {
        for (CampaignPart part : PARTS) {
            if (!keptParts.contains(part)) {
                partRevisions.set(getPartIndex(entry, part), entry.revision());
            }
        }
        while (entries.size() <= entry.campaignIndex()) {
            entries.add(ABSENT);
        }
        CatalogEntry previous = entries.set(entry.campaignIndex(), entry);
        if (previous.revision() == 0 && entry.definition().isList()) {
            listIndexes.add(entry.campaignIndex());
        }
        if (entriesByRevision != null) {
            entriesByRevision.remove(previous.revision());
            entriesByRevision.put(entry.revision(), entry);
        }
        version = Math.max(version, entry.revision());
    }

    /**
     * Lazily returns the entries that changed after {@code afterVersion}, in revision order. An entry omits the parts
     * that have not changed since {@code completeVersion}, at which the follower had the whole catalog.
     */
    public Stream<CatalogEntry> streamChanges(long afterVersion, long completeVersion) {
        return Stream.iterate(findEntryAfter(afterVersion), Objects::nonNull, entry -> findEntryAfter(entry.revision()))
                .map(entry -> omitKeptParts(entry, completeVersion));
    }

    private CatalogEntry omitKeptParts(CatalogEntry entry, long completeVersion) {
        var keptParts = EnumSet.allOf(CampaignPart.class);
        keptParts.removeIf(part -> partRevisions.get(getPartIndex(entry, part)) > completeVersion);
        return entry.withDefinition(entry.definition().withoutParts(keptParts));
    }

    private static int getPartIndex(CatalogEntry entry, CampaignPart part) {
        return entry.campaignIndex() * PARTS.size() + PARTS.indexOf(part);
    }

    private @Nullable CatalogEntry findEntryAfter(long revision) {
        if (entriesByRevision == null) {
            entriesByRevision = new TreeMap<>();
            for (CatalogEntry entry : entries) {
                entriesByRevision.put(entry.revision(), entry);
            }
        }
        Map.Entry<Long, CatalogEntry> next = entriesByRevision.higherEntry(revision);
        return next == null ? null : next.getValue();
    }

    public Catalog copy() {
        var copy = new Catalog();
        copy.entries = PagedList.copyOf(entries);
        copy.listIndexes = PagedList.copyOf(listIndexes);
        copy.entriesByRevision = null;
        copy.partRevisions = partRevisions.copy();
        copy.version = version;
        return copy;
    }

    @Override
    public void write(WireWriter output) {
        output.writeList(entries, ENTRY_CODEC.writer());
    }

    public static Catalog read(WireReader input) {
        var catalog = new Catalog();
        input.readList(ENTRY_CODEC.reader()).forEach(catalog::putEntry);
        return catalog;
    }
}
