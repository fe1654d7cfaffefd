package com.saltmarsh.receipt.storage;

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
}
