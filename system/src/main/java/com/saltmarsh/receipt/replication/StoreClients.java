package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.Extent;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** One task's connections to receipt stores, for one thread at a time. */
public final class StoreClients implements AutoCloseable {
    private final Transport transport;
    private final Map<String, StoreClient> clientsByAddress = new HashMap<>();

    public StoreClients(Transport transport) {
        this.transport = transport;
    }

    public StoreClient getClient(String address) {
        return clientsByAddress.computeIfAbsent(address, _ -> new StoreClient(transport, address));
    }

    /** Asks all {@code stores} in parallel what they hold. */
    public Inventory fetchInventory(Collection<NodeInfo> stores, Duration timeout) {
        Map<NodeInfo, Future<List<Extent>>> replies = new LinkedHashMap<>();
        Set<String> addresses = new HashSet<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (NodeInfo store : stores) {
                if (addresses.add(store.peerAddress())) {
                    StoreClient client = getClient(store.peerAddress());
                    replies.put(store, executor.submit(() -> client.listExtents(timeout)));
                }
            }
        }
        Map<NodeInfo, List<Extent>> extentsByStore = new LinkedHashMap<>();
        List<NodeInfo> unreachableStores = new ArrayList<>();
        replies.forEach((store, reply) -> {
            if (reply.state() == Future.State.SUCCESS) {
                extentsByStore.put(store, reply.resultNow());
            } else {
                unreachableStores.add(store);
            }
        });
        return new Inventory(extentsByStore, unreachableStores);
    }

    @Override
    public void close() {
        clientsByAddress.values().forEach(StoreClient::close);
        clientsByAddress.clear();
    }
}
