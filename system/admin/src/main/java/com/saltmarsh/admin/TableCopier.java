package com.saltmarsh.admin;

import com.saltmarsh.protocol.ledger.CellLease;
import com.saltmarsh.protocol.ledger.LedgerView;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.finance.RestoreTable;
import com.saltmarsh.receipt.replication.RepairPlanner;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the versions of one {@link RestoreTable} to as many gateways as a receipt has hosts. Thread-safe. */
final class TableCopier {
    private static final Logger LOG = LoggerFactory.getLogger(TableCopier.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** How a copy ended, worst first. */
    enum Result {
        FAILED,
        /** Another replica has started to copy a later version, and only that or a later one can complete the copy. */
        OUTDATED,
        STORED
    }

    private final Supplier<StoreClients> clientFactory;
    private final Map<NodeInfo, Target> targets = new ConcurrentHashMap<>();

    TableCopier(Supplier<StoreClients> clientFactory) {
        this.clientFactory = clientFactory;
    }

    /** Returns once one gateway has {@code table} on its disk, or all have failed. The other copies continue. */
    Result copyTable(RestoreTable table, LedgerView ledger) throws InterruptedException {
        List<Target> selectedTargets = selectTargets(ledger);
        BlockingQueue<Result> results = new LinkedBlockingQueue<>();
        selectedTargets.forEach(target -> Thread.startVirtualThread(() -> results.add(target.copyTable(table))));
        Result best = Result.FAILED;
        for (int count = 0; count < selectedTargets.size() && best != Result.STORED; count++) {
            Result result = results.take();
            best = result.compareTo(best) > 0 ? result : best;
        }
        return best;
    }

    /** Prefers gateways with an open lease. The order by name keeps the choice stable, because a new target needs the whole table. */
    private synchronized List<Target> selectTargets(LedgerView ledger) {
        List<NodeInfo> gateways = GatewayRecorder.listAdmittedGateways(ledger);
        List<NodeInfo> leaseHolders = ledger.getLeaseTable().getLeases().stream()
                .filter(CellLease::isOpen)
                .map(lease -> lease.getTerms().gateway())
                .toList();
        for (Target target : List.copyOf(targets.values())) {
            if (!gateways.contains(target.gateway)) {
                targets.remove(target.gateway);
                Thread.startVirtualThread(target::closeConnection);
            }
        }
        Map<Target, Boolean> failures = new HashMap<>();
        gateways.stream()
                .map(gateway -> targets.computeIfAbsent(gateway, Target::new))
                .forEach(target -> failures.put(target, target.hasFailed));
        return failures.keySet().stream()
                .sorted(Comparator.comparing((Target target) -> failures.getOrDefault(target, false))
                        .thenComparing(target -> !leaseHolders.contains(target.gateway))
                        .thenComparing(target -> target.gateway.name()))
                .limit(RepairPlanner.computeHostCount(ledger))
                .toList();
    }

    private final class Target {
        private final NodeInfo gateway;
        private final StoreClients clients = clientFactory.get();
        private volatile boolean hasFailed;
        private long failureNanos;
        private boolean isClosed;

        Target(NodeInfo gateway) {
            this.gateway = gateway;
        }

        Result copyTable(RestoreTable table) {
            long startNanos = System.nanoTime();
            synchronized (this) {
                // The callers that waited during a timeout share it.
                if (hasFailed && failureNanos - startNanos > 0) {
                    return Result.FAILED;
                }
                try {
                    long version = table.copyTable(clients.getClient(gateway), REQUEST_TIMEOUT)
                            .completeVersion();
                    hasFailed = false;
                    return version >= table.version() ? Result.STORED : Result.OUTDATED;
                } catch (IOException | RuntimeException exception) {
                    if (!hasFailed) {
                        LOG.warn(
                                "Cannot copy file={} to gateway={}: {}",
                                table.fileName(),
                                gateway.name(),
                                exception.toString());
                    }
                    hasFailed = true;
                    failureNanos = System.nanoTime();
                    return Result.FAILED;
                } finally {
                    if (isClosed) {
                        clients.close();
                    }
                }
            }
        }

        synchronized void closeConnection() {
            isClosed = true;
            clients.close();
        }
    }
}
