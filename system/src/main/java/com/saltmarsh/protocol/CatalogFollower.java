package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message.CatalogDelta;
import com.saltmarsh.protocol.message.Message.CatalogRequest;
import com.saltmarsh.protocol.model.CatalogEntry;
import java.util.function.Consumer;

/** The follower's end of catalog replication. */
public final class CatalogFollower {
    private final Consumer<CatalogEntry> entryConsumer;
    private int version;

    public CatalogFollower(Consumer<CatalogEntry> entryConsumer) {
        this.entryConsumer = entryConsumer;
    }

    public int getVersion() {
        return version;
    }

    public void requestChanges(Connection source) {
        source.send(new CatalogRequest(version));
    }

    public void onDelta(Connection source, CatalogDelta delta) {
        int previousVersion = version;
        for (CatalogEntry entry : delta.entries()) {
            if (entry.revision() > version) {
                version = entry.revision();
                entryConsumer.accept(entry);
            }
        }
        if (version > previousVersion) {
            requestChanges(source);
        }
    }
}
