package com.saltmarsh.admin;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.TestNode;
import com.saltmarsh.receipt.replication.StoreClients;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fixture's gateway loses its lease, and its backup bids on as the second gateway. */
class GatewayRemoverTest extends ReceiptApiFixture {
    private static final long TIMEOUT_NANOS = GatewayRemover.ABSENCE_TIMEOUT.toNanos();

    private StoreClients clients;
    private GatewayRemover remover;

    @BeforeEach
    void closeLease() {
        recoverStream(List.of());
        openLease(backup.info);
        publishMembership();
        clients = backup.node.createClients();
        remover = new GatewayRemover(new LedgerClient(wallet), clients);
    }

    @AfterEach
    void closeClients() {
        clients.close();
    }

    @Test
    void removesDrainedGatewayOnlyOnceItIsStoppedItsCopiesAreReplacedAndTheTimeoutHasPassed() throws Exception {
        deregisterGateway();
        assertThat(isRemovedAt(0)).isFalse();
        assertThat(isRemovedAt(TIMEOUT_NANOS)).as("while it answers").isFalse();

        gateway.close();

        assertThat(isRemovedAt(TIMEOUT_NANOS))
                .as("while its receipts have one copy")
                .isFalse();

        try (var _ = replaceCopies()) {
            assertThat(isRemovedAt(TIMEOUT_NANOS - 1)).isFalse();
            assertThat(isRemovedAt(TIMEOUT_NANOS)).isTrue();
        }
    }

    @Test
    void keepsCrashedGateway() throws Exception {
        gateway.close();

        try (var _ = replaceCopies()) {
            assertThat(isRemovedAt(0)).isFalse();
            assertThat(isRemovedAt(TIMEOUT_NANOS)).isFalse();
        }
    }

    @Test
    void keepsGatewayWhileNoReachableNodeHasItsReceipts() throws Exception {
        deregisterGateway();
        gateway.close();
        backup.close();
        try (TestNode emptyNode = startNode("empty");
                StoreClients emptyNodeClients = emptyNode.node.createClients()) {
            remover = new GatewayRemover(new LedgerClient(wallet), emptyNodeClients);

            assertThat(isRemovedAt(0)).isFalse();
            assertThat(isRemovedAt(TIMEOUT_NANOS)).isFalse();
        }
    }

    private TestNode replaceCopies() throws Exception {
        var node = new TestNode(root, "replica", NodeInfo.Role.WALLET);
        wallet.applyCommand(new AdminCommand.RegisterNode(node.info));
        node.node.startRepair(() -> Optional.of(new LedgerClient(wallet).copyLedger()));
        waitUntil(() -> admin.getJson("/v1/receipts:status")
                        .required("under_replicated_records")
                        .asLong()
                == 0);
        return node;
    }

    private void deregisterGateway() {
        wallet.applyCommand(new LeaderCommand.DeregisterGateway(gateway.info.name()));
    }

    private boolean isRemovedAt(long nowNanos) throws IOException {
        remover.runRound(nowNanos, /* isLeader= */ true);
        return wallet.readLedger(ledger -> ledger.findNode(gateway.info.name()) == null)
                .join();
    }
}
