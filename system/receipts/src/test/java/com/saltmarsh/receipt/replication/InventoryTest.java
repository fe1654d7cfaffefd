package com.saltmarsh.receipt.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.AdminCommand;
import com.saltmarsh.protocol.ledger.ClosedStream;
import com.saltmarsh.protocol.ledger.ClosedStream.Closer;
import com.saltmarsh.protocol.ledger.Ledger;
import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory.Part;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InventoryTest {
    private static final long LEASE_ID = 7;
    private static final Extent BEFORE_GAP = new Extent(LEASE_ID, 1, 10);
    private static final Extent GAP = new Extent(LEASE_ID, 11, 12);
    private static final Extent AFTER_GAP = new Extent(LEASE_ID, 13, 13);
    private static final NodeInfo GATEWAY = createGateway("gateway");
    private static final Inventory INVENTORY = new Inventory(Map.of(
            GATEWAY,
            new StoreMessage.Extents(List.of(BEFORE_GAP, AFTER_GAP), List.of(new Extent(LEASE_ID, 1, 13)), false, "")));

    private static NodeInfo createGateway(String name) {
        return new NodeInfo(NodeInfo.Role.GATEWAY, name, 1, name, "", name + ":1", "");
    }

    private static Ledger createLedger(long backupPosition, Closer... closers) {
        var ledger = new Ledger(LedgerSnapshot.createEmpty());
        ledger.applyCommand(1, 1, new AdminCommand.RegisterNode(GATEWAY));
        long streamId = LEASE_ID;
        for (Closer closer : closers) {
            boolean isReplicated = closer != Closer.QUORUM_FENCE;
            var stream = new ClosedStream(++streamId, LEASE_ID, 0, closer, 13, backupPosition, isReplicated, 0);
            ledger.getLeaseTable().getClosedStreamTable().putStreams(List.of(stream));
        }
        return ledger;
    }

    private static List<Extent> listMissingExtents(Ledger ledger) {
        return INVENTORY.listParts(ledger).stream()
                .filter(part -> part.holders().isEmpty())
                .map(Part::extent)
                .toList();
    }

    @Test
    void omitsGapAfterBackupPositionOfRecoveredLease() {
        for (Closer closer : List.of(Closer.BIDDER, Closer.WITNESSES, Closer.QUORUM_FENCE)) {
            assertThat(INVENTORY.listParts(createLedger(10, Closer.GATEWAY, closer)))
                    .extracting(Part::extent)
                    .containsExactly(BEFORE_GAP, AFTER_GAP);
        }
    }

    @Test
    void reportsGapThatTheBackupAcknowledged() {
        assertThat(listMissingExtents(createLedger(11, Closer.BIDDER))).containsExactly(GAP);
    }

    @Test
    void reportsGapUnlessReportsClosedEveryStream() {
        assertThat(listMissingExtents(createLedger(10))).containsExactly(GAP);
        assertThat(listMissingExtents(createLedger(10, Closer.BIDDER, Closer.LOG)))
                .containsExactly(GAP);
        assertThat(listMissingExtents(createLedger(10, Closer.BIDDER, Closer.OPERATOR)))
                .containsExactly(GAP);
    }

    @Test
    void omitsGapOnlyWhileOneOfTwoBackupsMustBeReachable() {
        Ledger ledger = createLedger(10, Closer.BIDDER);
        NodeInfo backup = createGateway("backup");
        ledger.applyCommand(2, 1, new AdminCommand.RegisterNode(backup));
        ledger.applyCommand(3, 1, new AdminCommand.RegisterNode(createGateway("destroyed")));
        assertThat(listMissingExtents(ledger)).containsExactly(GAP);

        var extentsByStore = new HashMap<>(INVENTORY.extentsByStore());
        extentsByStore.put(backup, new StoreMessage.Extents(List.of(BEFORE_GAP), List.of(), false, ""));
        assertThat(new Inventory(extentsByStore).listParts(ledger))
                .extracting(Part::extent)
                .containsExactly(BEFORE_GAP, AFTER_GAP);
    }

    @Test
    void reportsGapWhileStoreIsUnreachable() {
        Ledger ledger = createLedger(10, Closer.BIDDER);
        ledger.applyCommand(2, 1, new AdminCommand.RegisterNode(createGateway("backup")));
        assertThat(listMissingExtents(ledger)).containsExactly(GAP);
    }

    @Test
    void ignoresDamagedCopyOfLogThatSettledItsLease() {
        Ledger ledger = createLedger(10);
        ledger.getLeaseTable()
                .getClosedStreamTable()
                .putStreams(List.of(new ClosedStream(8, LEASE_ID, 0, Closer.LOG, 10, 10, false, 0)));
        var extents = new StoreMessage.Extents(List.of(BEFORE_GAP), List.of(new Extent(LEASE_ID, 1, 11)), false, "");
        assertThat(new Inventory(Map.of(GATEWAY, extents)).listParts(ledger))
                .extracting(Part::extent)
                .containsExactly(BEFORE_GAP);
    }
}
