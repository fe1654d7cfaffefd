package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.Receipt;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sums the rows that an export returns before a prune, and no longer after it. */
public final class DeletedRows {
    private final LedgerView ledger;
    private final long beforeMillis;
    private final ExportDigest digest = new ExportDigest();
    private final LongSummaryStatistics times = new LongSummaryStatistics();
    private final Int2ObjectMap<String> campaignIds = new Int2ObjectOpenHashMap<>();
    private final Int2LongOpenHashMap countsByDay = new Int2LongOpenHashMap();
    private final Map<Long, LongSummaryStatistics> sequencesByStream = new TreeMap<>();
    private final List<String> unconfirmedHashes = new ArrayList<>();
    private long presumedCount;

    DeletedRows(LedgerView ledger, long beforeMillis) {
        this.ledger = ledger;
        this.beforeMillis = beforeMillis;
    }

    void addReceipt(Kind kind, Receipt receipt) {
        String campaignId = campaignIds.computeIfAbsent(
                receipt.campaignIndex(),
                (int index) -> ledger.getCampaigns().getDefinition(index).id());
        var row = ExportRow.of(kind, receipt, campaignId);
        digest.addRow(row);
        times.accept(receipt.timeMillis());
        countsByDay.addTo(DailyRow.toEpochDay(receipt.timeMillis()), 1);
        if (kind == Kind.CONFIRMED) {
            sequencesByStream
                    .computeIfAbsent(receipt.streamId(), _ -> new LongSummaryStatistics())
                    .accept(receipt.sequence());
        } else {
            unconfirmedHashes.add(digest.formatHash(row));
            presumedCount += kind == Kind.PRESUMED ? 1 : 0;
        }
    }

    public ExportDigest getDigest() {
        return digest;
    }

    /** Returns the earliest time of a row, or the cutoff if there is none. */
    public long getFirstMillis() {
        return Math.min(times.getMin(), beforeMillis);
    }

    public long getPresumedCount() {
        return presumedCount;
    }

    public PruneScope createScope() {
        Map<Long, Long> expiredSequences =
                StreamBound.mapSequences(ledger.getPrunedReceipts().expiredStreams());
        return new PruneScope(
                beforeMillis,
                ledger.getPrunedReceipts().beforeMillis(),
                sequencesByStream.entrySet().stream()
                        .map(entry -> new PruneScope.StreamRange(
                                entry.getKey(),
                                entry.getValue().getMin(),
                                entry.getValue().getMax() + 1,
                                expiredSequences.getOrDefault(entry.getKey(), 0L)))
                        .toList(),
                unconfirmedHashes,
                mapCountsByDate());
    }

    private SortedMap<String, Long> mapCountsByDate() {
        SortedMap<String, Long> counts = new TreeMap<>();
        countsByDay.forEach(
                (epochDay, count) -> counts.put(LocalDate.ofEpochDay(epochDay).toString(), count));
        return counts;
    }
}
