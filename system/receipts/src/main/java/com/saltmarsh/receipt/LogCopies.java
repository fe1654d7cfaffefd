package com.saltmarsh.receipt;

import com.saltmarsh.protocol.message.CellMessage.LogOrigin;
import com.saltmarsh.protocol.message.CellMessage.LogReport;
import com.saltmarsh.protocol.message.CellMessage.LogRequest;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.replication.StoreClients;
import com.saltmarsh.transport.Transport;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What other nodes hold of a gateway's earlier log. A disk that was rolled back in place looks original, and only a
 * longer copy reveals it.
 *
 * @param includesBackup a backup of the log's last report answered, or every store did
 */
record LogCopies(long lastPosition, boolean includesBackup) {
    private static final Logger LOG = LoggerFactory.getLogger(LogCopies.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    static LogCopies fetchCopies(LogRequest request, String gatewayName, Transport transport) {
        List<NodeInfo> stores = request.stores().stream()
                .filter(store -> !store.name().equals(gatewayName))
                .toList();
        try (var clients = new StoreClients(transport)) {
            Inventory inventory = clients.fetchInventory(stores, REQUEST_TIMEOUT);
            long lastPosition = inventory.findLastPositions().getOrDefault(request.leaseId(), 0L);
            return new LogCopies(
                    lastPosition,
                    lastPosition >= Math.max(1, request.backupPosition())
                            || inventory.listUnreachableStores(stores).isEmpty());
        }
    }

    /** A log that no backup was compared with is as uncertain as a copy. The wallet asks again, or an operator confirms it. */
    LogReport applyToReport(LogReport report) {
        if (includesBackup || report.origin() != LogOrigin.ORIGINAL) {
            return report;
        }
        LOG.warn(
                "The log of leaseId={} counts as a copy until one of its backups answers; start the stopped nodes",
                report.leaseId());
        return new LogReport(
                report.leaseId(), LogOrigin.COPY, report.logPosition(), report.backupPosition(), report.receipts());
    }
}
