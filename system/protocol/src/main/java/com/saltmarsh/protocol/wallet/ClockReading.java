package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.model.LedgerTime;
import java.time.Duration;

/**
 * A replica's answer to the clock probe that every other replica sends it once per {@link #INTERVAL}.
 *
 * @param ledgerTime its estimate, or {@link LedgerTime#UNKNOWN} until it is synchronized
 * @param leaderTerm the term in which it leads, or 0
 */
public record ClockReading(long wallMillis, LedgerTime ledgerTime, long leaderTerm) {
    public static final Duration INTERVAL = Duration.ofMillis(250);
}
