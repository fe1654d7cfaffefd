package com.saltmarsh.protocol.cell;

import com.saltmarsh.protocol.Ticker;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.time.Duration;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The catalog entries that edits have just replaced, and that the cell's bidders may still match. */
final class SupersededEntries {
    /** Above the time over which a {@link com.saltmarsh.protocol.CatalogFeed} spreads an import. */
    private static final Duration TTL = Duration.ofSeconds(4);

    /** An end time this close may be past on the clock of the replica that acknowledges it. */
    private static final long MAX_CLOCK_SKEW_MILLIS = 60_000;

    private record Superseded(CatalogEntry entry, long replacementNanos) {}

    private final Ticker ticker;
    private final LinkedHashMap<Long, Superseded> byRevision = new LinkedHashMap<>();

    SupersededEntries(Ticker ticker) {
        this.ticker = ticker;
    }

    /** A pause or a past end time binds as soon as the gateway has it, so it ends the funding of every earlier revision. */
    void supersedeEntry(CellAccount account, CatalogEntry successor, long epochMillis) {
        long activeUntilMillis = successor.definition().activeUntilMillis();
        if (activeUntilMillis
                < Math.min(account.entry.definition().activeUntilMillis(), epochMillis + MAX_CLOCK_SKEW_MILLIS)) {
            account.minFundableRevision = successor.revision();
        } else {
            byRevision.put(account.revision, new Superseded(account.entry, ticker.getRunningNanos()));
        }
    }

    @Nullable
    CatalogEntry findEntry(CellAccount account, long revision) {
        if (revision == account.revision) {
            return account.entry;
        }
        Superseded superseded = byRevision.get(revision);
        return superseded == null || revision < account.minFundableRevision ? null : superseded.entry();
    }

    void removeExpiredEntries() {
        while (!byRevision.isEmpty()
                && ticker.hasElapsed(byRevision.firstEntry().getValue().replacementNanos(), TTL)) {
            byRevision.pollFirstEntry();
        }
    }
}
