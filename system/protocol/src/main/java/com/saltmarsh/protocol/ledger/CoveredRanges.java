package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.DailySpend.CoveredRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A set of disjoint {@link CoveredRange}s. A bid keeps the range that covered it first. */
public final class CoveredRanges {
    private final Map<Long, NavigableMap<Long, CoveredRange>> rangesByStream = new TreeMap<>();

    public CoveredRanges(List<CoveredRange> ranges) {
        ranges.forEach(this::addRange);
    }

    /** Adds the parts of {@code range} that no other range has. */
    public void addRange(CoveredRange range) {
        for (CoveredRange part : listMissingParts(range)) {
            NavigableMap<Long, CoveredRange> ranges =
                    rangesByStream.computeIfAbsent(part.streamId(), _ -> new TreeMap<>());
            CoveredRange previous = findRange(part.streamId(), part.fromSequence() - 1);
            long fromSequence = previous != null && previous.minEpochDay() == part.minEpochDay()
                    ? previous.fromSequence()
                    : part.fromSequence();
            ranges.put(
                    fromSequence,
                    new CoveredRange(part.streamId(), fromSequence, part.toSequence(), part.minEpochDay()));
        }
    }

    /** Returns the nonempty parts of {@code range} that no range of this set has, in ascending order. */
    public List<CoveredRange> listMissingParts(CoveredRange range) {
        List<CoveredRange> parts = new ArrayList<>();
        CoveredRange first = findRange(range.streamId(), range.fromSequence());
        long fromSequence = first == null ? range.fromSequence() : first.toSequence();
        for (CoveredRange next :
                getRanges(range.streamId()).tailMap(fromSequence).values()) {
            if (next.fromSequence() >= range.toSequence()) {
                break;
            }
            parts.add(new CoveredRange(range.streamId(), fromSequence, next.fromSequence(), range.minEpochDay()));
            fromSequence = next.toSequence();
        }
        parts.add(new CoveredRange(range.streamId(), fromSequence, range.toSequence(), range.minEpochDay()));
        parts.removeIf(part -> part.fromSequence() >= part.toSequence());
        return parts;
    }

    public @Nullable CoveredRange findRange(long streamId, long sequence) {
        if (rangesByStream.isEmpty()) {
            return null;
        }
        Map.Entry<Long, CoveredRange> entry = getRanges(streamId).floorEntry(sequence);
        return entry != null && sequence < entry.getValue().toSequence() ? entry.getValue() : null;
    }

    /** Returns the ranges, ordered by stream and sequence. */
    public List<CoveredRange> listRanges() {
        return rangesByStream.values().stream()
                .flatMap(ranges -> ranges.values().stream())
                .toList();
    }

    private NavigableMap<Long, CoveredRange> getRanges(long streamId) {
        return rangesByStream.getOrDefault(streamId, Collections.emptyNavigableMap());
    }
}
