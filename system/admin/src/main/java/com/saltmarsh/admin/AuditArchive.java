package com.saltmarsh.admin;

import com.saltmarsh.admin.format.CampaignPatch;
import com.saltmarsh.protocol.ledger.AuditEntry;
import com.saltmarsh.protocol.ledger.AuditLog;
import java.util.List;
import java.util.function.LongFunction;

/** The audit entries that have left the ledger, as one file per segment, numbered by its first version. */
public final class AuditArchive {
    /** An audit entry with only the fields that changed. */
    public record Row(long previousVersion, int campaignIndex, String tokenName, long timeMillis, String changesJson) {
        static Row of(AuditEntry entry) {
            return new Row(
                    entry.previousVersion(),
                    entry.campaignIndex(),
                    entry.tokenName(),
                    entry.timeMillis(),
                    formatChanges(entry));
        }

        private static String formatChanges(AuditEntry entry) {
            if (!entry.definitions().isEmpty() && entry.definitions().getLast().isList()) {
                return ListChanges.describeChanges(
                                entry.previousVersion() == 0
                                        ? null
                                        : entry.definitions().getFirst().toList(),
                                entry.definitions().getLast().toList())
                        .toString();
            }
            // A budget edit needs no decoded campaign.
            return entry.definitions().isEmpty()
                    ? "[{\"field\":\"budget_micros\",\"old\":" + entry.previousBudgetMicros() + ",\"new\":"
                            + entry.budgetMicros() + "}]"
                    : CampaignPatch.listChanges(
                                    entry.previousVersion() == 0
                                            ? null
                                            : entry.definitions().getFirst().toCampaign(entry.previousBudgetMicros()),
                                    entry.definitions().getLast().toCampaign(entry.budgetMicros()))
                            .toString();
        }
    }

    private final HistoryFiles<Row> files;

    AuditArchive(HistoryFiles<Row> files) {
        this.files = files;
    }

    /** Moves the full segments out of {@code log}, without waiting for the disk. */
    public void archiveSegments(AuditLog log) {
        log.takeFullSegments()
                .forEach(segment -> files.writeRows(segment.getFirst().version(), segment, Row::of));
    }

    /** Returns a function for one thread, from any version of {@code log} to its row. */
    LongFunction<Row> createReader(AuditLog log) {
        return new LongFunction<>() {
            private long firstVersion;
            private List<Row> rows = List.of();

            @Override
            public Row apply(long version) {
                if (version > log.getArchivedCount()) {
                    return Row.of(log.getEntry(version));
                }
                if (version < firstVersion || version >= firstVersion + rows.size()) {
                    firstVersion = files.findFloorNumber(version);
                    rows = files.readRows(firstVersion);
                }
                return rows.get((int) (version - firstVersion));
            }
        };
    }
}
