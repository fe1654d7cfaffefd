package com.saltmarsh.receipt.finance;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.replication.StoreClient;
import com.saltmarsh.receipt.storage.LogScanner.Page;
import com.saltmarsh.receipt.storage.LogScanner.Query;
import com.saltmarsh.receipt.storage.LoggedReceipt;
import com.saltmarsh.receipt.storage.ReceiptSummary;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Scans logs in parallel on the stores that hold them, with at most one page in progress on each store. */
final class LogReader {
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);

    /** Receives each matching receipt once, alone or in a summary, on the thread that called {@link #readLogs}. */
    interface Visitor {
        void onReceipt(long leaseId, LoggedReceipt receipt) throws IOException;

        default void onSummary(long leaseId, ReceiptSummary summary) {}
    }

    private record Request(LogCursor cursor, NodeInfo store, long firstPosition) {}

    private final ScanContext context;
    private final Visitor visitor;
    private final CompletionService<Page> replies;
    private final Deque<LogCursor> waitingCursors = new ArrayDeque<>();
    private final IdentityHashMap<Future<Page>, Request> requests = new IdentityHashMap<>();
    private final Set<NodeInfo> busyStores = new HashSet<>();

    private LogReader(ScanContext context, Visitor visitor, ExecutorService executor) {
        this.context = context;
        this.visitor = visitor;
        replies = new ExecutorCompletionService<>(executor);
    }

    static NavigableMap<Long, List<Part>> groupByLease(List<Part> parts) {
        return parts.stream()
                .collect(Collectors.groupingBy(part -> part.extent().leaseId(), TreeMap::new, Collectors.toList()));
    }

    static void readLogs(ScanContext context, List<LogCursor> cursors, Visitor visitor) throws IOException {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                new LogReader(context, visitor, executor).readPages(cursors);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the scan was interrupted");
            } finally {
                executor.shutdownNow();
            }
        }
    }

    private void readPages(List<LogCursor> cursors) throws IOException, InterruptedException {
        waitingCursors.addAll(cursors);
        sendRequests();
        while (!requests.isEmpty()) {
            Future<Page> reply = replies.take();
            Request request = Objects.requireNonNull(requests.remove(reply));
            busyStores.remove(request.store());
            waitingCursors.addFirst(request.cursor());
            if (reply.state() == Future.State.SUCCESS) {
                request.cursor().recordPage(reply.resultNow());
                sendRequests(); // The stores scan their next pages while the visitor runs.
                visitPage(request, reply.resultNow());
            } else {
                request.cursor().recordFailure(request.store(), reply.exceptionNow());
                sendRequests();
            }
        }
    }

    private void sendRequests() {
        waitingCursors.removeIf(cursor -> cursor.isFinished() || trySendRequest(cursor));
    }

    private boolean trySendRequest(LogCursor cursor) {
        for (NodeInfo store : cursor.listStores()) {
            if (busyStores.add(store)) {
                StoreClient client = context.clients().getClient(store);
                Query query = cursor.createQuery();
                requests.put(
                        replies.submit(() -> client.scanPage(query, cursor.archiveLayout, PAGE_TIMEOUT)),
                        new Request(cursor, store, query.extent().firstPosition()));
                return true;
            }
        }
        return false;
    }

    private void visitPage(Request request, Page page) throws IOException {
        long leaseId = request.cursor().leaseId;
        context.progress().onRecordsRead(page.nextPosition() - request.firstPosition());
        if (page.summary().receiptCount() > 0) {
            visitor.onSummary(leaseId, page.summary());
        }
        for (LoggedReceipt receipt : page.listedReceipts()) {
            visitor.onReceipt(leaseId, receipt);
        }
        if (request.cursor().isFinished()) {
            for (LoggedReceipt receipt : page.undecidedReceipts()) {
                visitor.onReceipt(leaseId, receipt);
            }
        }
    }
}
