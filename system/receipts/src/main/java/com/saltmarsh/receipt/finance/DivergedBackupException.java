package com.saltmarsh.receipt.finance;

import java.io.IOException;

/** A receipt names a campaign by an index that means another campaign in the backup. */
public final class DivergedBackupException extends IOException {
    private static final long serialVersionUID = 1;

    DivergedBackupException(long leaseId, String campaignId) {
        super(
                ("lease_id=%d has bid since the restore of another backup, which lacked campaign %s, so this backup would charge the wrong campaigns."
                                + " Restore that backup again, or one taken after its restore")
                        .formatted(leaseId, campaignId));
    }
}
