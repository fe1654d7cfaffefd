package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.model.CampaignDefinition;
import com.saltmarsh.protocol.model.LongColumn;
import com.saltmarsh.protocol.model.PagedList;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import com.saltmarsh.wire.WireReader;
import com.saltmarsh.wire.WireWriter;
import com.saltmarsh.wire.Writable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest audit entries. Older ones leave the ledger in segments, whose boundaries are the same on every replica. */
public final class AuditLog implements Writable {
    // Both limits are part of the stored format.
    private static final int SEGMENT_ENTRY_COUNT = 8192;
    private static final int SEGMENT_DEFINITION_BYTES = 4 << 20;
    private static final Codec<AuditEntry> ENTRY_CODEC = Codecs.deriveCodec(AuditEntry.class);

    /** A change with all its new values, which is the form that format version 1 stores. */
    public record Change(
            long version,
            long previousVersion,
            int campaignIndex,
            String tokenName,
            long timeMillis,
            CampaignDefinition definition,
            long budgetMicros) {}

    /** The budget in each campaign's last entry. */
    private final LongColumn budgets;

    private PagedList<AuditEntry> entries;
    private long archivedCount;

    public AuditLog(LongColumn budgets, long archivedCount, List<AuditEntry> entries) {
        this.budgets = budgets.copy();
        this.archivedCount = archivedCount;
        this.entries = PagedList.copyOf(entries);
    }

    public long getArchivedCount() {
        return archivedCount;
    }

    public long getLastVersion() {
        return archivedCount + entries.size();
    }

    /** Returns the entry with {@code version}, which must be above {@link #getArchivedCount}. */
    public AuditEntry getEntry(long version) {
        return entries.get(Math.toIntExact(version - archivedCount - 1));
    }

    /** Removes the full segments. The caller must store them before it stores a later snapshot. */
    public List<List<AuditEntry>> takeFullSegments() {
        List<List<AuditEntry>> segments = new ArrayList<>();
        int start = 0;
        long byteCount = 0;
        for (int end = 1; end <= entries.size(); end++) {
            for (CampaignDefinition definition : entries.get(end - 1).definitions()) {
                byteCount += (long) definition.matchingBytes().length + definition.markupBytes().length;
            }
            if (end - start == SEGMENT_ENTRY_COUNT || byteCount >= SEGMENT_DEFINITION_BYTES) {
                segments.add(List.copyOf(entries.subList(start, end)));
                start = end;
                byteCount = 0;
            }
        }
        if (start > 0) {
            entries = PagedList.copyOf(entries.subList(start, entries.size()));
            archivedCount += start;
        }
        return segments;
    }

    void addChange(@Nullable CampaignDefinition previous, Change change) {
        List<CampaignDefinition> definitions = previous == null
                ? List.of(change.definition())
                : previous.hasSameContent(change.definition()) ? List.of() : List.of(previous, change.definition());
        entries.add(new AuditEntry(
                change.version(),
                change.previousVersion(),
                change.campaignIndex(),
                change.tokenName(),
                change.timeMillis(),
                definitions,
                budgets.get(change.campaignIndex()),
                change.budgetMicros()));
        budgets.set(change.campaignIndex(), change.budgetMicros());
    }

    AuditLog copy() {
        return new AuditLog(budgets, archivedCount, entries);
    }

    @Override
    public void write(WireWriter output) {
        budgets.write(output);
        output.writeLong(archivedCount);
        output.writeList(entries, ENTRY_CODEC.writer());
    }

    public static AuditLog read(WireReader input) {
        if (input.getFormatVersion() >= 2) {
            return new AuditLog(LongColumn.read(input), input.readLong(), input.readList(ENTRY_CODEC.reader()));
        }
        Codec<Change> codec = Codecs.deriveCodec(Change.class);
        var log = new AuditLog(new LongColumn(), 0, List.of());
        Map<Integer, CampaignDefinition> definitions = new HashMap<>();
        for (int remaining = input.readCount(); remaining > 0; remaining--) {
            Change change = codec.read(input);
            log.addChange(definitions.put(change.campaignIndex(), change.definition()), change);
        }
        return log;
    }
}
