package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.StoreClient;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.receipt.replication.StoreMessage;
import com.saltmarsh.receipt.storage.ChangeFile;
import com.saltmarsh.receipt.storage.ChangeFile.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;

/**
 * A part of the ledger that gateways keep in a {@link ChangeFile}, because receipts cannot rebuild it.
 *
 * @param changeReader returns the entries above a version, in version order
 */
public record RestoreTable(String fileName, long version, LongFunction<Iterator<Entry>> changeReader) {
    /** The first request after a node's start verifies the whole file. */
    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

    /** The last whole state of a table in the ledger of {@code restoreId}, ordered by key. */
    record Copy(long restoreId, long version, List<Entry> entries) {}

    static String formatFileName(String tableName, LedgerView ledger) {
        return formatFileName(
                tableName,
                ledger.getClusterHistory().clusterId(),
                ledger.getLeaseTable().getRestoreId());
    }

    private static String formatFileName(String tableName, long clusterId, long restoreId) {
        return "%s-%x-%x".formatted(tableName, clusterId, restoreId);
    }

    /** Sends what a store lacks, and returns its status. */
    public ChangeFile.Status copyTable(StoreClient client, Duration timeout) throws IOException {
        ChangeFile.Status status = client.sendRequest(
                        createStatusRequest(fileName), StoreMessage.ChangesStored.class, timeout)
                .status();
        Iterator<Entry> changes = status.lastVersion() < version
                ? changeReader.apply(status.lastVersion())
                : List.<Entry>of().iterator();
        long afterVersion = status.lastVersion();
        while (changes.hasNext() && afterVersion <= status.lastVersion() && status.lastVersion() < version) {
            List<Entry> entries = new ArrayList<>();
            for (int byteCount = 0; changes.hasNext() && byteCount < ChangeFile.PAGE_BYTES; ) {
                entries.add(changes.next());
                byteCount += entries.getLast().bytes().length;
            }
            var request = new StoreMessage.StoreChanges(fileName, new ChangeFile.Page(afterVersion, version, entries));
            status = client.sendRequest(request, StoreMessage.ChangesStored.class, timeout)
                    .status();
            afterVersion = entries.getLast().version();
        }
        return status;
    }

    /** Reads the newest copy from the latest ledger that has one. The result is empty if none has, and has no entries unless {@code isNeeded} accepts its restore id and version. */
    static Copy readLatestCopy(
            String tableName,
            RestoreEvidence evidence,
            Collection<NodeInfo> stores,
            StoreClients clients,
            BiPredicate<Long, Long> isNeeded)
            throws StoreUnavailableException {
        return readFirstCopy(tableName, evidence.listLatestAncestorIds(), evidence, stores, clients, isNeeded);
    }

    /** Like {@link #readLatestCopy}, from the first of the ledgers of {@code restoreIds} that has one. */
    static Copy readFirstCopy(
            String tableName,
            List<Long> restoreIds,
            RestoreEvidence evidence,
            Collection<NodeInfo> stores,
            StoreClients clients,
            BiPredicate<Long, Long> isNeeded)
            throws StoreUnavailableException {
        for (long restoreId : restoreIds) {
            String fileName = formatFileName(
                    tableName, evidence.getLatestMembership().history().clusterId(), restoreId);
            Map<NodeInfo, StoreMessage.ChangesStored> replies = clients.sendRequests(
                    stores, _ -> createStatusRequest(fileName), StoreMessage.ChangesStored.class, READ_TIMEOUT);
            var newest = replies.entrySet().stream()
                    .filter(reply -> reply.getValue().status().completeVersion() > 0)
                    .max(Comparator.comparingLong(
                            reply -> reply.getValue().status().completeVersion()));
            try {
                for (NodeInfo store : stores) {
                    if (!replies.containsKey(store)) {
                        throw new IOException("node=%s failed to read it".formatted(store.name()));
                    }
                }
                if (newest.isPresent()) {
                    long version = newest.get().getValue().status().completeVersion();
                    StoreClient client = clients.getClient(newest.get().getKey());
                    return new Copy(
                            restoreId,
                            version,
                            isNeeded.test(restoreId, version) ? readEntries(client, fileName, version) : List.of());
                }
            } catch (IOException exception) {
                throw new StoreUnavailableException(
                        "cannot read file=%s: %s".formatted(fileName, exception.getMessage()));
            }
        }
        return new Copy(0, 0, List.of());
    }

    private static List<Entry> readEntries(StoreClient client, String fileName, long version) throws IOException {
        Map<Integer, Entry> entriesByKey = new TreeMap<>();
        ChangeFile.StoredPage stored;
        long offset = 0;
        do {
            stored = client.sendRequest(
                            new StoreMessage.ReadChanges(fileName, offset), StoreMessage.Changes.class, READ_TIMEOUT)
                    .stored();
            stored.page().entries().forEach(entry -> entriesByKey.put(entry.key(), entry));
            offset = stored.nextOffset();
        } while (!stored.page().isLast() || stored.page().tableVersion() < version);
        return List.copyOf(entriesByKey.values());
    }

    private static StoreMessage createStatusRequest(String fileName) {
        return new StoreMessage.StoreChanges(fileName, new ChangeFile.Page(0, 0, List.of()));
    }
}
