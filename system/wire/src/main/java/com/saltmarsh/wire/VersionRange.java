package com.saltmarsh.wire;

import java.util.OptionalInt;

/** The cluster versions from {@code oldest} to {@code newest}, inclusive. */
public record VersionRange(int oldest, int newest) {
    /** Returns the newest version that both ranges contain. */
    public OptionalInt findCommonVersion(VersionRange other) {
        int version = Math.min(newest, other.newest);
        return version >= Math.max(oldest, other.oldest) ? OptionalInt.of(version) : OptionalInt.empty();
    }

    @Override
    public String toString() {
        return oldest + " to " + newest;
    }
}
