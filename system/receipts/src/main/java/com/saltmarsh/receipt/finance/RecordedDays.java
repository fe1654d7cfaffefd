package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.DailySpend;
import com.saltmarsh.protocol.ledger.DailySpend.ClosedDays;
import com.saltmarsh.protocol.ledger.DailySpend.DaySegment;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.DailyTotals;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.storage.ChangeFile;
import com.saltmarsh.wire.Codec;
import com.saltmarsh.wire.Codecs;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The closed days as the gateways have recorded them: the rows themselves, and the rollup that says which receipts they
 * include. A restore therefore recomputes no closed day.
 *
 * <p>An entry's version consists of a group, a revision and a part number. The rows of day {@code d} are group {@code 2d + 1}, and a
 * rollup whose first open day is {@code d} is group {@code 2d}. So every rollup follows its closed days, and precedes all others.
 */
public final class RecordedDays {
    static final String TABLE_NAME = "days";

    private static final int PART_BITS = 10;
    private static final int REVISION_BITS = 30;
    private static final int ROWS_PER_PART = 16_384;
    private static final Codec<DailySpend> ROLLUP_CODEC =
            Codecs.deriveCodec(DailySpend.class).withClusterVersion();
    private static final Codec<Rows> ROWS_CODEC = Codecs.deriveCodec(Rows.class).withClusterVersion();

    /** The stored form of one part of a closed day. */
    public record Rows(List<DailyRow> rows) {}

    private final NavigableMap<Integer, List<ChangeFile.Entry>> entriesByDay = new TreeMap<>();
    private final @Nullable DailySpend rollup;

    /**
     * Reads the copy with the most closed days, unless {@code ledger}, which has a pending restore, has them all. A restored
     * ledger can be lost before it has made its own copy, so the ledgers of all earlier restores count.
     */
    static RecordedDays readDays(
            LedgerView ledger, RestoreEvidence evidence, Collection<NodeInfo> stores, StoreClients clients)
            throws StoreUnavailableException {
        int backupOpenDay = ledger.getDailySpend().closedDays().firstOpenDay();
        long maxGroup = 2L * backupOpenDay;
        List<Long> sourceIds = List.of();
        for (long restoreId : evidence.listAllRestoreIds()) {
            long group = getGroup(RestoreTable.readFirstCopy(
                            TABLE_NAME, List.of(restoreId), evidence, stores, clients, (_, _) -> false)
                    .version());
            if (group > maxGroup) {
                maxGroup = group;
                sourceIds = List.of(restoreId);
            }
        }
        return new RecordedDays(
                backupOpenDay,
                RestoreTable.readFirstCopy(TABLE_NAME, sourceIds, evidence, stores, clients, (_, _) -> true));
    }

    private RecordedDays(int backupOpenDay, RestoreTable.Copy copy) {
        if (copy.entries().isEmpty()) {
            rollup = null;
            return;
        }
        var rollupBytes = new ByteArrayOutputStream();
        for (ChangeFile.Entry entry : copy.entries()) {
            long group = getGroup(entry.version());
            if (entry.version() >> PART_BITS == copy.version() >> PART_BITS) {
                rollupBytes.writeBytes(entry.bytes());
            } else if (group % 2 == 1 && group / 2 >= backupOpenDay) {
                entriesByDay
                        .computeIfAbsent((int) (group / 2), _ -> new ArrayList<>())
                        .add(entry);
            }
        }
        rollup = ROLLUP_CODEC.decode(rollupBytes.toByteArray());
    }

    private static long getGroup(long version) {
        return version >> (REVISION_BITS + PART_BITS);
    }

    /** Returns the table of {@code ledger}, a private copy with a closed day. {@code segmentReader} returns the rows of a segment id. */
    public static RestoreTable createTable(LedgerView ledger, LongFunction<List<DailyRow>> segmentReader) {
        DailySpend rollup = ledger.getDailySpend();
        int firstOpenDay = rollup.closedDays().firstOpenDay();
        NavigableMap<Long, List<DaySegment>> segmentsByDay = rollup.segments().stream()
                .collect(Collectors.groupingBy(DaySegment::epochDay, TreeMap::new, Collectors.toList()));
        List<DailyRow> openRows = Stream.concat(
                        rollup.recentRows().stream(),
                        segmentsByDay.tailMap((long) firstOpenDay).values().stream()
                                .flatMap(segments -> readRows(segments, segmentReader).stream()))
                .toList();
        List<ChangeFile.Entry> rollupParts = encodeRollup(replaceRows(rollup, openRows, List.of()));
        return new RestoreTable(
                RestoreTable.formatFileName(TABLE_NAME, ledger),
                rollupParts.getLast().version(),
                // Each day is read when the copy reaches it, which bounds the memory of a first copy.
                afterVersion -> Stream.concat(
                                segmentsByDay.headMap((long) firstOpenDay).entrySet().stream()
                                        .filter(day -> computeVersion(2 * day.getKey() + 2, 0, 0) > afterVersion)
                                        .flatMap(day ->
                                                encodeRows(day.getKey(), readRows(day.getValue(), segmentReader))
                                                        .stream()),
                                rollupParts.stream())
                        .filter(part -> part.version() > afterVersion)
                        .iterator());
    }

    private static List<DailyRow> readRows(List<DaySegment> segments, LongFunction<List<DailyRow>> segmentReader) {
        var totals = new DailyTotals();
        segments.forEach(segment -> segmentReader.apply(segment.segmentId()).forEach(totals::addRow));
        return totals.listRows();
    }

    private static List<ChangeFile.Entry> encodeRows(long epochDay, List<DailyRow> rows) {
        return IntStream.range(0, Math.ceilDiv(rows.size(), ROWS_PER_PART))
                .mapToObj(part -> new ChangeFile.Entry(
                        Math.toIntExact(((epochDay + 1) << PART_BITS) + part),
                        computeVersion(2 * epochDay + 1, 0, part),
                        ROWS_CODEC.encode(new Rows(rows.subList(
                                part * ROWS_PER_PART, Math.min(rows.size(), (part + 1) * ROWS_PER_PART))))))
                .toList();
    }

    private static List<ChangeFile.Entry> encodeRollup(DailySpend rollup) {
        byte[] bytes = ROLLUP_CODEC.encode(rollup);
        return IntStream.range(0, Math.ceilDiv(bytes.length, ChangeFile.PAGE_BYTES))
                .mapToObj(part -> new ChangeFile.Entry(
                        part,
                        computeVersion(2L * rollup.closedDays().firstOpenDay(), rollup.revision(), part),
                        Arrays.copyOfRange(
                                bytes,
                                part * ChangeFile.PAGE_BYTES,
                                Math.min(bytes.length, (part + 1) * ChangeFile.PAGE_BYTES))))
                .toList();
    }

    private static long computeVersion(long group, long revision, int part) {
        return (((group << REVISION_BITS) + revision) << PART_BITS) + Objects.checkIndex(part, 1 << PART_BITS);
    }

    /** Keeps only what the revision determines, so that any replica can continue a copy with the same bytes. */
    private static DailySpend replaceRows(DailySpend rollup, List<DailyRow> recentRows, List<DaySegment> segments) {
        return new DailySpend(
                rollup.revision(),
                rollup.completeFromMillis(),
                rollup.coveredMicros(),
                rollup.streams(),
                rollup.logs(),
                recentRows,
                segments,
                0,
                rollup.acceptedLoss(),
                List.of(),
                rollup.coveredRanges(),
                rollup.coveredAmounts(),
                new ClosedDays(rollup.closedDays().firstOpenDay(), 0, 0, 0));
    }

    /**
     * Passes the rows of each day that was open in the backup to {@code segmentWriter}, and returns the recorded rollup with
     * the resulting segments. The result is empty if no day was closed after the backup.
     */
    public Optional<DailySpend> storeSegments(BiFunction<Integer, List<DailyRow>, DaySegment> segmentWriter) {
        if (rollup == null) {
            return Optional.empty();
        }
        List<DaySegment> segments = new ArrayList<>();
        entriesByDay.forEach((epochDay, parts) -> segments.add(segmentWriter.apply(
                epochDay,
                parts.stream()
                        .flatMap(part -> ROWS_CODEC.decode(part.bytes()).rows().stream())
                        .toList())));
        Map<Integer, List<DailyRow>> openRows = rollup.recentRows().stream()
                .collect(Collectors.groupingBy(DailyRow::epochDay, TreeMap::new, Collectors.toList()));
        openRows.forEach((epochDay, rows) -> segments.add(segmentWriter.apply(epochDay, rows)));
        return Optional.of(replaceRows(rollup, List.of(), segments));
    }
}
