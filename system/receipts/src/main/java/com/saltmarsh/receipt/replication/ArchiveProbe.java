package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.ArchiveLayout;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.ArchiveEvidence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A temporary object that identifies the archive while no record is archived. An empty mount point looks like a new
 * archive, but no other host finds what is written to it.
 */
record ArchiveProbe(StoreClients clients, NodeInfo writer, String name) implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_WRITER_COUNT = 3;

    /** Returns a probe that most stores with an archive have found, or nothing if they share no storage. */
    static Optional<ArchiveProbe> createSharedProbe(LedgerView ledger, Inventory inventory, StoreClients clients) {
        List<NodeInfo> stores = new ArrayList<>(inventory.listArchiveStores());
        // An unreachable store can have an archive too.
        int requiredHostCount = Math.min(
                2,
                CopyPlacement.countHosts(
                        Stream.concat(stores.stream(), inventory.listUnreachableStores(ledger.getNodes()).stream())
                                .toList()));
        Collections.shuffle(stores);
        for (NodeInfo writer : stores.subList(0, Math.min(MAX_WRITER_COUNT, stores.size()))) {
            var probe = new ArchiveProbe(clients, writer, UUID.randomUUID().toString());
            if (probe.sendRequest(List.of(writer), new StoreMessage.CreateArchiveProbe(probe.name))
                    .isEmpty()) {
                continue;
            }
            Set<NodeInfo> readers = probe.sendRequest(
                    stores, new StoreMessage.CheckArchive(ArchiveLayout.NONE, probe.toEvidence(), false));
            if (2 * readers.size() > stores.size() && CopyPlacement.countHosts(readers) >= requiredHostCount) {
                return Optional.of(probe);
            }
            probe.sendRequest(List.of(writer), new StoreMessage.DeleteArchiveProbe(probe.name, false));
        }
        return Optional.empty();
    }

    ArchiveEvidence toEvidence() {
        return ArchiveEvidence.ofProbe(name);
    }

    /** Returns the stores on which {@code request} succeeded. */
    private Set<NodeInfo> sendRequest(List<NodeInfo> stores, StoreMessage request) {
        return clients.sendRequests(stores, _ -> request, StoreMessage.Done.class, REQUEST_TIMEOUT)
                .keySet();
    }

    @Override
    public void close() {
        sendRequest(List.of(writer), new StoreMessage.DeleteArchiveProbe(name, true));
    }
}
