package com.saltmarsh.protocol.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The records of one log from {@code firstPosition} to {@code lastPosition}, both included. */
public record Extent(long leaseId, long firstPosition, long lastPosition) {
    public boolean containsPosition(long otherLeaseId, long position) {
        return leaseId == otherLeaseId && firstPosition <= position && position <= lastPosition;
    }

    @Override
    public String toString() {
        return "positions %d to %d of lease_id=%d".formatted(firstPosition, lastPosition, leaseId);
    }

    public long countRecords() {
        return lastPosition - firstPosition + 1;
    }

    /** Returns the union of both lists as maximal extents, ordered by lease and position. */
    public static List<Extent> mergeExtents(List<Extent> first, List<Extent> second) {
        List<Extent> sorted = Stream.concat(first.stream(), second.stream())
                .sorted(Comparator.comparingLong(Extent::leaseId).thenComparingLong(Extent::firstPosition))
                .toList();
        List<Extent> merged = new ArrayList<>();
        for (Extent extent : sorted) {
            if (!merged.isEmpty()
                    && merged.getLast().leaseId == extent.leaseId
                    && merged.getLast().lastPosition + 1 >= extent.firstPosition) {
                Extent previous = merged.removeLast();
                merged.add(new Extent(
                        extent.leaseId, previous.firstPosition, Math.max(previous.lastPosition, extent.lastPosition)));
            } else {
                merged.add(extent);
            }
        }
        return List.copyOf(merged);
    }

    /** Returns the records of {@code extents} that are not in {@code removed}, in the form of {@link #mergeExtents}. */
    public static List<Extent> subtractExtents(List<Extent> extents, List<Extent> removed) {
        Map<Long, List<Extent>> gapsByLease =
                mergeExtents(removed, List.of()).stream().collect(Collectors.groupingBy(Extent::leaseId));
        List<Extent> remaining = new ArrayList<>();
        for (Extent extent : mergeExtents(extents, List.of())) {
            long position = extent.firstPosition;
            for (Extent gap : gapsByLease.getOrDefault(extent.leaseId, List.of())) {
                remaining.add(
                        new Extent(extent.leaseId, position, Math.min(gap.firstPosition - 1, extent.lastPosition)));
                position = Math.max(position, gap.lastPosition + 1);
            }
            remaining.add(new Extent(extent.leaseId, position, extent.lastPosition));
        }
        return remaining.stream().filter(extent -> extent.countRecords() > 0).toList();
    }

    /** Returns the records that are in both lists, in the form of {@link #mergeExtents}. */
    public static List<Extent> intersectExtents(List<Extent> first, List<Extent> second) {
        return subtractExtents(first, subtractExtents(first, second));
    }
}
