package com.saltmarsh.protocol.ledger;

import com.saltmarsh.protocol.ledger.PrunedReceipts.StreamBound;
import com.saltmarsh.protocol.model.Extent;
import java.util.List;

/** The record of exports in format version 3. It is decoded and discarded, and later versions store {@link #EMPTY}. */
public record RetiredExports(
        List<Long> exportedLeaseIds, List<Entry> entries, List<Gap> gaps, List<Period> reopenedPeriods) {
    public static final RetiredExports EMPTY = new RetiredExports(List.of(), List.of(), List.of(), List.of());

    /** A receipt that was found after an export. */
    public record Entry(long appliedIndex, int campaignIndex, long timeMillis) {}

    /** The part of a lease that an export lacked. */
    public record Gap(long leaseId, long fromMillis, long toMillis, List<StreamBound> streams, List<Extent> extents) {}

    /** A period that the leader's clock repeated. */
    public record Period(long appliedIndex, long fromMillis, long toMillis) {}
}
