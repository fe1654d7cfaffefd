package com.saltmarsh.protocol.ledger;

/**
 * The latest day of a time zone that the ledger has started. A leader computes its boundaries, so no replica reads a zone database.
 *
 * @param endMillis the first time after the day; 0 before the zone's first day
 * @param releaseMillis the ledger time at which the day's money was released, which is at least {@code startMillis}
 */
public record ZoneDay(String zoneName, long startMillis, long endMillis, long releaseMillis) {
    public boolean isKnown() {
        return endMillis != 0;
    }
}
