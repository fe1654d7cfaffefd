package com.saltmarsh.protocol.wallet;

import com.saltmarsh.protocol.Connection;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaseTable;
import com.saltmarsh.protocol.message.CellMessage.DrainConfirmation;
import com.saltmarsh.protocol.message.CellMessage.DrainRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells each draining gateway when no lease can need its receipt logs any more. */
final class DrainConfirmer {
    private final LeaseTable leases;
    private final CommandPipeline pipeline;
    private final CellSessions sessions;
    private final Map<Connection, DrainRequest> requests = new LinkedHashMap<>();

    DrainConfirmer(LeaseTable leases, CommandPipeline pipeline, CellSessions sessions) {
        this.leases = leases;
        this.pipeline = pipeline;
        this.sessions = sessions;
    }

    void onRequest(Connection connection, DrainRequest request) {
        requests.put(connection, request);
    }

    void onClosed(Connection connection) {
        requests.remove(connection);
    }

    void confirmDrains() {
        requests.entrySet()
                .removeIf(entry -> tryConfirm(entry.getKey(), entry.getValue().gatewayName()));
    }

    /** The commit keeps a deposed leader, which may not know of a lease, from confirming. */
    private boolean tryConfirm(Connection connection, String gatewayName) {
        if (leases.getLeases().stream()
                .anyMatch(lease -> lease.getTerms().gateway().name().equals(gatewayName)
                        && !isServedElsewhere(lease.getId(), connection))) {
            return false;
        }
        pipeline.appendCommand(
                new LeaderCommand.DeregisterGateway(gatewayName), _ -> connection.send(new DrainConfirmation()));
        return true;
    }

    /** Returns whether another running process of the same name holds the lease. */
    private boolean isServedElsewhere(long leaseId, Connection connection) {
        return sessions.listLiveSessions().stream()
                .anyMatch(session -> session.leaseId == leaseId && !connection.equals(session.connection));
    }
}
