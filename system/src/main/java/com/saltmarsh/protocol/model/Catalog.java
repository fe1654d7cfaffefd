package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/**
 * The campaign definitions, replicated from the wallet through the gateways to the bidders. A follower copies entries in
 * revision order, so a snapshot is the delta from version 0, and a follower can change its source at any time.
 */
public final class Catalog implements Writable {
    private static final Codec<CatalogEntry> ENTRY_CODEC = Codecs.deriveCodec(CatalogEntry.class);
    private static final CatalogEntry ABSENT =
            new CatalogEntry(0, 0, new CampaignDefinition("", 0, 0, 0, new byte[0], new byte[0]));
    private static final int MAX_DELTA_BYTES = 256 << 10;

    private PagedList<CatalogEntry> entries = new PagedList<>();
    private LongColumn campaignIndexByRevision = new LongColumn();
    private int version;

    public int getVersion() {
        return version;
    }

    public int size() {
        return entries.size();
    }

    /** Returns the entry, whose revision is 0 if this follower has not copied it yet. */
    public CatalogEntry getEntry(int campaignIndex) {
        return entries.get(campaignIndex);
    }

    public void putEntry(CatalogEntry entry) {
        while (entries.size() <= entry.campaignIndex()) {
            entries.add(ABSENT);
        }
        entries.set(entry.campaignIndex(), entry);
        campaignIndexByRevision.set(entry.revision(), entry.campaignIndex());
        version = Math.max(version, entry.revision());
    }

    /** Returns the first entries that changed after {@code afterVersion}, in revision order. */
    public List<CatalogEntry> listChanges(int afterVersion, int maxEntryCount) {
        List<CatalogEntry> changes = new ArrayList<>();
        int byteCount = 0;
        for (int revision = afterVersion + 1;
                revision <= version && changes.size() < maxEntryCount && byteCount < MAX_DELTA_BYTES;
                revision++) {
            CatalogEntry entry = entries.get((int) campaignIndexByRevision.get(revision));
            if (entry.revision() == revision) {
                changes.add(entry);
                byteCount += entry.definition().matchingBytes().length
                        + entry.definition().markupBytes().length;
            }
        }
        return changes;
    }

    public Catalog copy() {
        var copy = new Catalog();
        copy.entries = PagedList.copyOf(entries);
        copy.campaignIndexByRevision = campaignIndexByRevision.copy();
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
