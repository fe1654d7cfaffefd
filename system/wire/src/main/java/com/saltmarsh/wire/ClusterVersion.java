package com.saltmarsh.wire;

/**
 * One number for every protocol between nodes and every stored form of the ledger. A release supports its own version and
 * that of the previous release. See "Adding a cluster version" in docs/contributing.md.
 */
public final class ClusterVersion {
    /** The versions in which this build can write and connect. It reads every earlier one too. */
    public static final VersionRange SUPPORTED = new VersionRange(4, 4);

    private ClusterVersion() {}
}
