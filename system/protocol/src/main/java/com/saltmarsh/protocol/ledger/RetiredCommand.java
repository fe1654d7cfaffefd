package com.saltmarsh.protocol.ledger;

import java.util.List;

/** A command that only the logs of earlier releases contain. It is decoded and replayed, and never proposed. */
public sealed interface RetiredCommand extends Command {
    /** Has no effect. */
    record StartExport(List<Long> leaseIds) implements RetiredCommand {}

    /** Has no effect. */
    record FinishExport(
            long appliedIndex,
            long fromMillis,
            long toMillis,
            long campaignIndex,
            long startMillis,
            List<RetiredExports.Gap> gaps)
            implements RetiredCommand {}

    /** Raises the ledger's latest time to {@code maxAsOfMillis}. */
    record RestoreExports(RetiredExports recorded, long maxAsOfMillis) implements RetiredCommand {}
}
