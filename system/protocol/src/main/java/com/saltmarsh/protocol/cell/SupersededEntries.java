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

    private record Superseded(CatalogEntry entry, long replacementNanos) {}

    private final Ticker ticker;
    private final LinkedHashMap<Long, Superseded> byRevision = new LinkedHashMap<>();
    private long nowMillis;

    SupersededEntries(Ticker ticker) {
        this.ticker = ticker;
    }

    /** Sets the ledger time. It changes only between events, so that the lookups for one offer agree. */
    void setTime(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    /** A pause binds as soon as the gateway has it, so it ends the funding of every earlier revision. */
    void supersedeEntry(CellAccount account, CatalogEntry successor) {
        if (successor.definition().isPaused()) {
            account.minFundableRevision = successor.revision();
        } else {
            byRevision.put(account.revision, new Superseded(account.entry, ticker.getRunningNanos()));
        }
    }

    /** Returns whether a pause or the current end time forbids a bid for an earlier {@code revision}. */
    boolean isStopped(CellAccount account, long revision) {
        return revision != account.revision
                && (revision < account.minFundableRevision
                        || !account.entry.definition().isActiveAt(nowMillis));
    }

    @Nullable
    CatalogEntry findEntry(CellAccount account, long revision) {
        if (revision == account.revision) {
            return account.entry;
        }
        Superseded superseded = byRevision.get(revision);
        return superseded == null || isStopped(account, revision) ? null : superseded.entry();
    }

    void removeExpiredEntries() {
        while (!byRevision.isEmpty()
                && ticker.hasElapsed(byRevision.firstEntry().getValue().replacementNanos(), TTL)) {
            byRevision.pollFirstEntry();
        }
    }
}
