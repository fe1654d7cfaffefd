package com.saltmarsh.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.saltmarsh.http.HttpExchange;
import com.saltmarsh.http.HttpProblem;
import com.saltmarsh.receipt.finance.ScanContext;
import com.saltmarsh.receipt.finance.StoreUnavailableException;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Runs the requests that read receipt logs, which can take hours: it limits their number, and reports progress. */
final class ReceiptScans {
    private static final int MAX_SCAN_COUNT = 4;
    private static final long PROGRESS_RECORD_COUNT = 5_000_000;

    /** The work of one request. */
    interface Scan<T> {
        T runScan(ScanContext context) throws IOException;
    }

    private final Supplier<StoreClients> clientFactory;
    private final Semaphore permits = new Semaphore(MAX_SCAN_COUNT);

    ReceiptScans(Supplier<StoreClients> clientFactory) {
        this.clientFactory = clientFactory;
    }

    <T> T runScan(ScanContext.ProgressListener progress, Scan<T> scan) throws IOException {
        if (!permits.tryAcquire()) {
            throw new HttpProblem(
                    429, "this replica already runs its limit of %d receipt scans".formatted(MAX_SCAN_COUNT));
        }
        try (StoreClients clients = clientFactory.get()) {
            return scan.runScan(new ScanContext(clients, progress));
        } catch (StoreUnavailableException exception) {
            throw new HttpProblem(503, exception.getMessage() + "; repeat the request");
        } finally {
            permits.release();
        }
    }

    /** Sends the scan's result as JSON, or with {@code progress=true} as the last line of an NDJSON stream. */
    void sendResult(HttpExchange exchange, Scan<JsonNode> scan) throws IOException {
        if (!Exchanges.getBoolean(exchange, "progress")) {
            Exchanges.sendJson(exchange, 200, runScan(_ -> {}, scan));
            return;
        }
        OutputStream output = exchange.openResponseStream(200, Exchanges.NDJSON);
        JsonNodeFactory json = JsonNodeFactory.instance;
        sendLine(output, "records_read", json.numberNode(0));
        var readCount = new AtomicLong();
        ScanContext.ProgressListener progress = recordCount -> {
            if (readCount.addAndGet(recordCount) % PROGRESS_RECORD_COUNT < recordCount) {
                sendLine(output, "records_read", json.numberNode(readCount.get()));
            }
        };
        try {
            sendLine(output, "result", runScan(progress, scan));
        } catch (HttpProblem problem) {
            sendLine(
                    output,
                    "problem",
                    json.objectNode().put("status", problem.getStatus()).put("detail", problem.getMessage()));
        }
    }

    private static void sendLine(OutputStream output, String name, JsonNode value) throws IOException {
        JsonNode line = JsonNodeFactory.instance.objectNode().set(name, value);
        output.write((line + "\n").getBytes(StandardCharsets.UTF_8));
        output.flush();
    }
}
