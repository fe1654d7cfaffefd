package com.saltmarsh.admin;

/** Copies committed changes to the gateways' disks, from which a restore of an earlier backup learns of them. */
public interface RestoreRecorder {
    /** Blocks until the reachable stores have the current list of gateways. */
    void recordMembership();
}
