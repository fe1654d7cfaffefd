package com.saltmarsh.admin;

import java.util.Set;

/**
 * Copies committed changes to the gateways' disks, from which a restore of an earlier backup learns of them. If no
 * gateway is reachable, the leader copies the change when one is.
 */
public interface RestoreRecorder {
    /** For a wallet without receipt stores. */
    RestoreRecorder NONE = new RestoreRecorder() {
        @Override
        public void recordCampaigns() {}

        @Override
        public void recordLeases() {}

        @Override
        public Set<Integer> recordPresumedSpend() {
            return Set.of();
        }

        @Override
        public boolean recordClosedDays() {
            return true;
        }

        @Override
        public void recoverCampaigns() {}
    };

    /** During a pending restore, blocks until the ledger has the campaign changes that the reachable gateways have recorded. */
    void recoverCampaigns();

    /**
     * Blocks until a gateway has synced the current state of every campaign, and throws status 503 if none does in time.
     * A cluster that never had a gateway returns at once.
     */
    void recordCampaigns() throws InterruptedException;

    /** Blocks until the gateways have the current lists of gateways and settled leases. */
    void recordLeases() throws InterruptedException;

    /** Blocks briefly until a gateway has the presumed spend of this replica's ledger, and returns the indexes of the campaigns whose reports must wait for that. */
    Set<Integer> recordPresumedSpend();

    /** Returns whether a gateway has the closed days of this replica's ledger. */
    boolean recordClosedDays();
}
