package com.saltmarsh.receipt.replication;

import static com.saltmarsh.protocol.model.CopyPlacement.HOST_COUNT;
import static com.saltmarsh.protocol.model.NodeInfo.Role.GATEWAY;
import static com.saltmarsh.protocol.model.NodeInfo.Role.WALLET;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.CommandResult;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.TestNode;
import com.saltmarsh.receipt.replication.Inventory.Part;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationRepairTest {
    private static final Extent LOG = new Extent(7, 1, 202);

    private static NodeInfo createNode(NodeInfo.Role role, String name, String hostId) {
        return new NodeInfo(role, name, 1, hostId, "", name + ":1", "");
    }

    @Test
    void keepsClosedLogWhileItsHoldersAreDestroyedOneAfterAnother(@TempDir Path root) throws Exception {
        var ledger = new Ledger(LedgerSnapshot.createEmpty());
        Map<NodeInfo, TestNode> nodes = new LinkedHashMap<>();
        for (int index = 0; index < 5; index++) {
            var node = new TestNode(root, "node-" + index, GATEWAY);
            nodes.put(node.info, node);
            ledger.applyCommand(index + 1, 1, new AdminCommand.RegisterNode(node.info));
        }
        TestNode writer = nodes.values().iterator().next();
        writer.log.openLog(7);
        writer.appendBids(8, 0, 100);
        writer.log.closeLog();
        TestNode.waitUntil(() -> writer.syncedPosition == LOG.lastPosition());

        var repair = new ReplicationRepair(writer.transport);
        try (var clients = new StoreClients(writer.transport)) {
            Supplier<Part> firstPart = () -> clients.fetchInventory(nodes.keySet(), Duration.ofSeconds(30))
                    .listParts(ledger)
                    .getFirst();
            NodeInfo olderHolder = writer.info;
            for (int round = 0; round < 4; round++) {
                TestNode.waitUntil(() -> {
                    repair.runRound(ledger);
                    return firstPart.get().holders().size() >= Math.min(3, nodes.size())
                            && repair.getUnderReplicatedCount() == 0;
                });
                assertThat(firstPart.get().extent()).isEqualTo(LOG);
                nodes.remove(olderHolder).close();
                olderHolder = firstPart.get().holders().getFirst();
            }
        }
        nodes.values().forEach(TestNode::close);
    }

    @Test
    void countsTwoCopiesOnOneHostAsOneUnlessThereIsNoOtherHost() {
        List<NodeInfo> holders = List.of(createNode(GATEWAY, "a", "host-0"), createNode(GATEWAY, "b", "host-0"));
        var part = new Part(LOG, holders, false);
        assertThat(RepairPlanner.isUnderReplicated(part, holders, HOST_COUNT)).isFalse();
        assertThat(RepairPlanner.isUnderReplicated(
                        part, List.of(holders.getFirst(), createNode(WALLET, "c", "host-1")), HOST_COUNT))
                .isTrue();
    }

    @Test
    void copiesToThirdHostAndRepairsSingleCopiesFirst() {
        List<NodeInfo> stores = Stream.of("a", "b", "c")
                .map(name -> createNode(GATEWAY, name, name))
                .toList();
        var onTwoHosts = new Part(LOG, stores.subList(0, 2), false);
        assertThat(RepairPlanner.planTransfers(List.of(onTwoHosts), stores, HOST_COUNT, Set.of(), Map.of()))
                .containsOnlyKeys(stores.getLast());
        assertThat(RepairPlanner.isUnderReplicated(
                        new Part(LOG, stores, false), List.of(createNode(GATEWAY, "d", "d")), HOST_COUNT))
                .isFalse();

        var onOneHost = new Part(new Extent(9, 1, 5), stores.subList(0, 1), false);
        assertThat(RepairPlanner.planTransfers(List.of(onTwoHosts, onOneHost), stores, HOST_COUNT, Set.of(), Map.of())
                        .values())
                .extracting(transfer -> transfer.extents().getFirst())
                .containsExactly(onOneHost.extent());
    }

    @Test
    void prefersWorkingGatewayOnAnotherHost() {
        NodeInfo source = createNode(GATEWAY, "source", "host-0");
        NodeInfo wallet = createNode(WALLET, "wallet", "host-1");
        NodeInfo gateway = createNode(GATEWAY, "gateway", "host-2");
        List<NodeInfo> stores = List.of(source, createNode(GATEWAY, "local", "host-0"), wallet, gateway);
        List<Part> parts = List.of(new Part(LOG, List.of(source), false));
        assertThat(RepairPlanner.planTransfers(parts, stores, HOST_COUNT, Set.of(), Map.of()))
                .containsOnlyKeys(gateway);
        assertThat(RepairPlanner.planTransfers(parts, stores, HOST_COUNT, Set.of(gateway.peerAddress()), Map.of()))
                .containsOnlyKeys(wallet);
    }

    @Test
    void copiesToAnotherZoneIfBothCopiesShareOne() {
        List<NodeInfo> stores = Stream.of("a1", "a2", "a3", "b1")
                .map(name -> new NodeInfo(GATEWAY, name, 1, name, name.substring(0, 1), name + ":1", ""))
                .toList();
        var part = new Part(LOG, stores.subList(0, 2), false);
        assertThat(RepairPlanner.isUnderReplicated(part, stores, HOST_COUNT)).isTrue();
        assertThat(RepairPlanner.planTransfers(List.of(part), stores, HOST_COUNT, Set.of(), Map.of()))
                .containsOnlyKeys(stores.getLast());
    }

    @Test
    void copiesFromAnotherHolderAfterFailedTransfer() {
        List<NodeInfo> stores = Stream.of("a", "b", "c")
                .map(name -> createNode(GATEWAY, name, name))
                .toList();
        List<Part> parts = List.of(new Part(LOG, stores.subList(0, 2), false));
        assertThat(RepairPlanner.planTransfers(parts, stores, HOST_COUNT, Set.of(), Map.of("a:1", 1))
                        .values())
                .extracting(RepairPlanner.Transfer::source)
                .containsExactly(stores.get(1));
    }

    @Test
    void copiesUnsettledLogOnlyAfterOneOfItsBackupsAnswers(@TempDir Path root) throws Exception {
        try (var gateway = new TestNode(root, "gateway", GATEWAY);
                var backup = new TestNode(root, "backup", GATEWAY);
                var spare = new TestNode(root, "spare", WALLET);
                var clients = new StoreClients(spare.transport)) {
            var ledger = new Ledger(LedgerSnapshot.createEmpty());
            ledger.applyCommand(1, 1, new AdminCommand.RegisterNode(gateway.info));
            ledger.applyCommand(2, 1, new AdminCommand.RegisterNode(spare.info));
            var terms = new LeaseTerms(gateway.info, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.COMMITTED);
            long leaseId =
                    ((CommandResult.Opened) ledger.applyCommand(3, 1, new LeaderCommand.OpenLease(terms, 0))).id();
            gateway.assignBackups(List.of(backup.info));
            gateway.log.openLog(leaseId);
            long position = gateway.appendBids(8, 0, 10);
            TestNode.waitUntil(() -> gateway.backedUpPosition == position);
            var repair = new ReplicationRepair(spare.transport);
            BooleanSupplier isCopiedAfterRound = () -> {
                repair.runRound(ledger);
                return clients.fetchInventory(List.of(spare.info), Duration.ofSeconds(30))
                        .findLastPositions()
                        .containsKey(leaseId);
            };

            for (int round = 0; round < 4; round++) {
                assertThat(isCopiedAfterRound.getAsBoolean()).isFalse();
            }
            ledger.applyCommand(4, 1, new AdminCommand.RegisterNode(backup.info));
            TestNode.waitUntil(isCopiedAfterRound);
        }
    }
}
