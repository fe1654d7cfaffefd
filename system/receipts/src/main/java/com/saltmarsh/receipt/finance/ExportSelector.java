package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.model.DailyRow;
import com.saltmarsh.protocol.model.RecoveredReceipt.Kind;
import com.saltmarsh.receipt.finance.PruneScope.StreamRange;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.time.LocalDate;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Computes the {@link ExportDigest} of the exported rows that are in a {@link PruneScope}. Each row counts once, so the
 * exports may overlap. It needs one bit for each offer in the scope.
 */
public final class ExportSelector {
    private static final Pattern BID_ID = Pattern.compile("(?:bid-)?(\\d{1,18})-(\\d{1,18})");

    /** The bids of one stream that have been selected. */
    private static final class StreamSelection {
        final StreamRange range;
        private final long[] words;

        StreamSelection(StreamRange range) {
            this.range = range;
            words = new long[Math.toIntExact(Math.ceilDiv(range.toSequence() - range.fromSequence(), Long.SIZE))];
        }

        /** Returns whether {@code sequence} is in the range and new. */
        boolean addSequence(long sequence) {
            if (sequence < range.fromSequence() || sequence >= range.toSequence()) {
                return false;
            }
            long offset = sequence - range.fromSequence();
            int wordIndex = (int) (offset / Long.SIZE);
            long mask = 1L << (offset % Long.SIZE);
            boolean isNew = (words[wordIndex] & mask) == 0;
            words[wordIndex] |= mask;
            return isNew;
        }
    }

    private final PruneScope scope;
    private final ExportDigest digest = new ExportDigest();
    private final Long2ObjectMap<StreamSelection> streams = new Long2ObjectOpenHashMap<>();
    private final Object2IntOpenHashMap<String> missingCountsByHash = new Object2IntOpenHashMap<>();
    private final Int2LongOpenHashMap countsByDay = new Int2LongOpenHashMap();

    public ExportSelector(PruneScope scope) {
        this.scope = scope;
        scope.streams().forEach(range -> streams.put(range.streamId(), new StreamSelection(range)));
        scope.unconfirmedHashes().forEach(hash -> missingCountsByHash.addTo(hash, 1));
    }

    /** Throws {@link IllegalArgumentException} if the bid id of {@code row} is malformed. */
    public void offerRow(ExportRow row) {
        if (row.timeMillis() < scope.beforeMillis()
                && (row.kind() == Kind.CONFIRMED
                        ? selectBid(row)
                        : missingCountsByHash.addTo(digest.formatHash(row), -1) > 0)) {
            digest.addRow(row);
            countsByDay.addTo(DailyRow.toEpochDay(row.timeMillis()), 1);
        }
    }

    private boolean selectBid(ExportRow row) {
        Matcher bidId = BID_ID.matcher(row.bidId());
        if (!bidId.matches()) {
            throw new IllegalArgumentException("bid_id=%s is not a bid id".formatted(row.bidId()));
        }
        StreamSelection stream = streams.get(Long.parseLong(bidId.group(1)));
        long sequence = Long.parseLong(bidId.group(2));
        return stream != null
                && (sequence >= stream.range.expiredSequence() || row.timeMillis() >= scope.previousBeforeMillis())
                && stream.addSequence(sequence);
    }

    public ExportDigest getDigest() {
        return digest;
    }

    /** Returns the number of rows that the exports lack, for each UTC date on which they lack any. */
    public SortedMap<LocalDate, Long> countMissingRows() {
        SortedMap<LocalDate, Long> missingCounts = new TreeMap<>();
        scope.countsByDate().forEach((text, expectedCount) -> {
            LocalDate date = LocalDate.parse(text);
            long missingCount = expectedCount - countsByDay.get(Math.toIntExact(date.toEpochDay()));
            if (missingCount > 0) {
                missingCounts.put(date, missingCount);
            }
        });
        return missingCounts;
    }
}
