package com.saltmarsh.protocol.model;

import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The campaign definitions, replicated from the wallet through the gateways to the bidders. A follower copies entries in
 * revision order, so a snapshot is the delta from version 0, and a follower can change its source at any time. An edit
 * that keeps a campaign's body is sent without it to the followers that have that body.
 */
public final class Catalog implements Writable {
    private static final Codec<CatalogEntry> ENTRY_CODEC = Codecs.deriveCodec(CatalogEntry.class);
    private static final CatalogEntry ABSENT =
            new CatalogEntry(0, 0, new CampaignDefinition("", 0, 0, 0, new byte[0], new byte[0]));

    /** A definition of this size is hardly longer than a head, so it is always sent whole. */
    private static final int MAX_UNSPLIT_BYTES = 48;

    private PagedList<CatalogEntry> entries = new PagedList<>();
    private LongColumn campaignIndexByRevision = new LongColumn();
    /** By campaign index, a revision since which the body has not changed. A snapshot does not store it. */
    private LongColumn bodyRevisions = new LongColumn();

    private int version;
    private int ledgerVersion;

    public int getVersion() {
        return version;
    }

    /** Returns the latest revision known to exist, which a follower may not have copied yet. */
    public int getLedgerVersion() {
        return Math.max(version, ledgerVersion);
    }

    public void setLedgerVersion(int ledgerVersion) {
        this.ledgerVersion = ledgerVersion;
    }

    public int size() {
        return entries.size();
    }

    /** Returns the entry, whose revision is 0 if this follower has not copied it yet. */
    public CatalogEntry getEntry(int campaignIndex) {
        return entries.get(campaignIndex);
    }

    /** Stores {@code definition} as the next revision. Only the ledger, which sees every revision, may call this. */
    public void putDefinition(int campaignIndex, CampaignDefinition definition) {
        var entry = new CatalogEntry(campaignIndex, Math.incrementExact(version), definition);
        // A bidder does not keep the body of a paused campaign.
        if (campaignIndex < size()
                && definition.getByteCount() > MAX_UNSPLIT_BYTES
                && !getEntry(campaignIndex).definition().isPaused()
                && getEntry(campaignIndex).definition().hasSameBody(definition)) {
            storeEntry(entry);
        } else {
            putEntry(entry);
        }
    }

    /** Applies a result of {@link #streamChanges}, and returns the whole entry. */
    public CatalogEntry applyChange(CatalogEntry change) {
        CampaignDefinition definition = change.definition();
        if (definition.hasBody()) {
            putEntry(change);
        } else {
            storeEntry(change.withDefinition(
                    definition.withBodyOf(getEntry(change.campaignIndex()).definition())));
        }
        return getEntry(change.campaignIndex());
    }

    public void putEntry(CatalogEntry entry) {
        bodyRevisions.set(entry.campaignIndex(), entry.revision());
        storeEntry(entry);
    }

    private void storeEntry(CatalogEntry entry) {
        while (entries.size() <= entry.campaignIndex()) {
            entries.add(ABSENT);
        }
        entries.set(entry.campaignIndex(), entry);
        campaignIndexByRevision.set(entry.revision(), entry.campaignIndex());
        version = Math.max(version, entry.revision());
    }

    /**
     * Lazily returns the entries that changed after {@code afterVersion}, in revision order. An entry has no body if its
     * body has not changed since {@code completeVersion}, at which the follower had the whole catalog.
     */
    public Stream<CatalogEntry> streamChanges(int afterVersion, int completeVersion) {
        return IntStream.rangeClosed(afterVersion + 1, version)
                .filter(revision -> getEntryAt(revision).revision() == revision)
                .mapToObj(this::getEntryAt)
                .map(entry -> bodyRevisions.get(entry.campaignIndex()) <= completeVersion
                        ? entry.withDefinition(entry.definition().withoutBody())
                        : entry);
    }

    private CatalogEntry getEntryAt(int revision) {
        return entries.get((int) campaignIndexByRevision.get(revision));
    }

    public Catalog copy() {
        var copy = new Catalog();
        copy.entries = PagedList.copyOf(entries);
        copy.campaignIndexByRevision = campaignIndexByRevision.copy();
        copy.bodyRevisions = bodyRevisions.copy();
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
