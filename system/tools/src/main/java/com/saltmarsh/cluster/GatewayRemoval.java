package com.saltmarsh.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.saltmarsh.admin.client.AdminApiException;
import com.saltmarsh.admin.client.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Stops and unregisters one gateway, once neither a lease nor a receipt depends on its disk. */
final class GatewayRemoval {
    private static final Duration SETTLEMENT_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration REPLICATION_PROGRESS_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final ClusterLayout layout;
    private final ClusterNode gateway;
    private final AdminClient client;
    private final Consumer<String> progress;

    GatewayRemoval(ClusterLayout layout, ClusterNode gateway, AdminClient client, Consumer<String> progress) {
        this.layout = layout;
        this.gateway = gateway;
        this.client = client;
        this.progress = progress;
    }

    /** Returns whether the gateway is down, and a lease or a receipt may depend on its disk. */
    boolean needsStart() throws IOException, InterruptedException {
        return !NodeProcesses.isHealthy(gateway) && (needsStoppedNodes() || hasLease(/* includesOpen= */ true));
    }

    /** The status requires the hosts of all stopped gateways, unless there is only one. */
    private boolean needsStoppedNodes() throws IOException {
        JsonNode status = client.getJson("/v1/receipts:status");
        return status.required("unreachable_records").asLong() > 0
                || (status.required("under_replicated_records").asLong() > 0
                        && status.required("unreachable_nodes").size() > 1);
    }

    void startIfDown() throws IOException, InterruptedException {
        if (!NodeProcesses.isHealthy(gateway)) {
            progress.accept(
                    "Starting %s, because a lease or a receipt may depend on its disk".formatted(gateway.name()));
            NodeProcesses.stopProcesses(List.of(gateway), progress);
            new NodeLauncher(layout, progress).startUntilHealthy(gateway);
        }
    }

    /** After an exception the gateway is still registered, and must stay in {@code cluster.json}. */
    void removeGateway() throws IOException, InterruptedException {
        try {
            awaitSettlement(/* includesOpen= */ false);
            awaitReplication(client, REPLICATION_PROGRESS_TIMEOUT, progress);
            // The records that are missing while this gateway answers are not on its disk.
            long missingCount = countUnreachableRecords();
            long acceptedCount = NodeProcesses.isHealthy(gateway) ? missingCount : 0;
            NodeProcesses.stopProcesses(List.of(gateway), progress);
            awaitSettlement(/* includesOpen= */ true);
            awaitReplication(client, REPLICATION_PROGRESS_TIMEOUT, progress);
            long lostCount = countUnreachableRecords() - acceptedCount;
            if (lostCount > 0) {
                throw new IOException("no other reachable node has %,d receipt records".formatted(lostCount));
            }
            unregisterGateway();
        } catch (IOException exception) {
            throw new IOException(
                    "%s stays in the cluster: %s. Run 'saltmarsh cluster up', and scale again"
                            .formatted(gateway.name(), exception.getMessage()),
                    exception);
        }
    }

    private void unregisterGateway() throws IOException {
        try {
            var _ = client.removeNode(gateway.name(), /* isErased= */ false);
        } catch (AdminApiException exception) {
            if (exception.getStatus() != 404) {
                throw exception;
            }
        }
    }

    private void awaitSettlement(boolean includesOpen) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + SETTLEMENT_TIMEOUT.toNanos();
        while (hasLease(includesOpen)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new IOException("its lease is not settled after %d s".formatted(SETTLEMENT_TIMEOUT.toSeconds()));
            }
            progress.accept("Waiting for the wallet to settle the lease of " + gateway.name());
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private boolean hasLease(boolean includesOpen) throws IOException {
        return client.getJson("/v1/cluster")
                .path("leases")
                .valueStream()
                .anyMatch(lease -> lease.path("gateway").asText().equals(gateway.name())
                        && (includesOpen || !lease.path("state").asText().equals("open")));
    }

    /**
     * Copying a large log can take any time, so this fails only if the record count falls in neither half of {@code progressTimeout}.
     * The loss of another node can raise the count in one half, and live traffic makes single polls differ.
     */
    static void awaitReplication(AdminClient client, Duration progressTimeout, Consumer<String> progress)
            throws IOException, InterruptedException {
        long checkpointRecordCount = Long.MAX_VALUE;
        long nextCheckpointNanos = System.nanoTime();
        int stalledIntervalCount = 0;
        long recordCount;
        while ((recordCount = countRecords(client, "under_replicated_records")) > 0) {
            if (System.nanoTime() - nextCheckpointNanos >= 0) {
                stalledIntervalCount = recordCount < checkpointRecordCount ? 0 : stalledIntervalCount + 1;
                if (stalledIntervalCount == 2) {
                    throw new IOException("%,d receipt records lack copies, and that number has not fallen for %d s"
                            .formatted(recordCount, progressTimeout.toSeconds()));
                }
                checkpointRecordCount = recordCount;
                nextCheckpointNanos = System.nanoTime() + progressTimeout.toNanos() / 2;
            }
            progress.accept("Waiting for further copies of %,d receipt records".formatted(recordCount));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private long countUnreachableRecords() throws IOException {
        return countRecords(client, "unreachable_records");
    }

    private static long countRecords(AdminClient client, String fieldName) throws IOException {
        return client.getJson("/v1/receipts:status").required(fieldName).asLong();
    }
}
