package com.saltmarsh.receipt.replication;

import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.storage.LedgerIdentity;
import com.saltmarsh.transport.Addressee;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** One task's connections to receipt stores, for one thread at a time. */
public final class StoreClients implements AutoCloseable {
    private final Transport transport;
    private final Map<Addressee, StoreClient> clientsByAddressee = new HashMap<>();

    public StoreClients(Transport transport) {
        this.transport = transport;
    }

    public StoreClient getClient(NodeInfo store) {
        return getClient(StoreClient.toAddressee(store));
    }

    StoreClient getClient(Addressee addressee) {
        return clientsByAddressee.computeIfAbsent(addressee, _ -> new StoreClient(transport, addressee));
    }

    /** Asks the stores of {@code ledger} what they hold. One that belongs to another ledger counts as unreachable. */
    public Inventory fetchInventory(LedgerView ledger, Duration timeout) {
        var request = new StoreMessage.ListLedgerExtents(LedgerIdentity.of(ledger));
        return new Inventory(sendRequests(ledger.getNodes(), _ -> request, StoreMessage.Extents.class, timeout));
    }

    /** Asks all {@code stores} what they hold. */
    public Inventory fetchInventory(Collection<NodeInfo> stores, Duration timeout) {
        return new Inventory(
                sendRequests(stores, _ -> new StoreMessage.ListExtents(), StoreMessage.Extents.class, timeout));
    }

    /** Sends one request to each distinct node in parallel, and returns the replies of those that succeeded. */
    public <T extends StoreMessage> Map<NodeInfo, T> sendRequests(
            Collection<NodeInfo> stores,
            Function<NodeInfo, StoreMessage> requestFactory,
            Class<T> replyType,
            Duration timeout) {
        Map<NodeInfo, Future<T>> futures = new LinkedHashMap<>();
        Set<String> names = new HashSet<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (NodeInfo store : stores) {
                if (names.add(store.name())) {
                    StoreClient client = getClient(store);
                    StoreMessage request = requestFactory.apply(store);
                    futures.put(store, executor.submit(() -> client.sendRequest(request, replyType, timeout)));
                }
            }
        }
        Map<NodeInfo, T> replies = new LinkedHashMap<>();
        futures.forEach((store, future) -> {
            if (future.state() == Future.State.SUCCESS) {
                replies.put(store, future.resultNow());
            }
        });
        return replies;
    }

    @Override
    public void close() {
        clientsByAddressee.values().forEach(StoreClient::close);
        clientsByAddressee.clear();
    }
}
