package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The follower's end of catalog replication. It applies a delta in steps, between which the node serves requests. */
public final class CatalogFollower {
    /** A bid waits for about ten polls of its cell and its witnesses, and each can run one step. See journal/tail-latency.md. */
    static final long MAX_STEP_NANOS = 50_000;

    /** Ends a step under a simulated clock too, which does not advance meanwhile. */
    private static final int MAX_STEP_ENTRY_COUNT = 16;

    private final Consumer<CatalogEntry> entryConsumer;
    private final ArrayDeque<CatalogEntry> pendingEntries = new ArrayDeque<>();
    private @Nullable Connection deltaSource;
    private long deltaStartRevision;
    private long version;
    private long ledgerVersion;
    private long completeVersion;

    public CatalogFollower(Consumer<CatalogEntry> entryConsumer) {
        this.entryConsumer = entryConsumer;
    }

    public long getVersion() {
        return version;
    }

    /** See {@link CatalogDelta#getLedgerVersion}. */
    public long getLedgerVersion() {
        return ledgerVersion;
    }

    public void requestChanges(Connection source) {
        pendingEntries.clear();
        sendRequest(source);
    }

    /** Queues the new entries for {@link #applyEntries}. */
    public void onDelta(Connection source, CatalogDelta delta) {
        ledgerVersion = Math.max(ledgerVersion, delta.getLedgerVersion());
        for (CatalogEntry entry : delta.getEntries()) {
            if (entry.revision() > getReceivedVersion()) {
                if (deltaSource == null) {
                    deltaStartRevision = entry.revision();
                }
                pendingEntries.add(entry);
                deltaSource = source;
            }
        }
    }

    /** Applies queued entries until {@link #MAX_STEP_NANOS} have elapsed, and returns whether more are queued. */
    public boolean applyStep(Clock clock) {
        long startNanos = clock.getNanos();
        for (int count = 1; applyEntries(1); count++) {
            if (count == MAX_STEP_ENTRY_COUNT || clock.getNanos() - startNanos >= MAX_STEP_NANOS) {
                return true;
            }
        }
        return false;
    }

    /** Applies up to {@code maxCount} queued entries, and returns whether more are queued. */
    public boolean applyEntries(int maxCount) {
        for (int count = 0; count < maxCount && !pendingEntries.isEmpty(); count++) {
            CatalogEntry entry = pendingEntries.remove();
            version = entry.revision();
            if (version >= ledgerVersion) {
                completeVersion = version;
            }
            entryConsumer.accept(entry);
        }
        // The source prepares the next delta while this one is applied.
        // The request after the last delta confirms the catalog, so it waits.
        boolean isBulkTransfer = getReceivedVersion() < ledgerVersion;
        if (deltaSource != null && (isBulkTransfer ? version >= deltaStartRevision : pendingEntries.isEmpty())) {
            sendRequest(deltaSource);
        }
        return !pendingEntries.isEmpty();
    }

    private long getReceivedVersion() {
        return pendingEntries.isEmpty() ? version : pendingEntries.getLast().revision();
    }

    private void sendRequest(Connection source) {
        deltaSource = null;
        source.send(new CatalogRequest(getReceivedVersion(), completeVersion));
    }
}
