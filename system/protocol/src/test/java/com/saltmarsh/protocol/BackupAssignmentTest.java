package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.message.CellMessage.BackupAssignment;
import com.saltmarsh.protocol.message.CellMessage.CellHello;
import com.saltmarsh.protocol.message.CellMessage.CellPhase;
import com.saltmarsh.protocol.message.CellMessage.CellProgress;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.model.Amounts;
import com.saltmarsh.protocol.model.LeaseTerms;
import com.saltmarsh.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupAssignmentTest {
    @Test
    void prefersGatewaysInAnotherZone() {
        var wallet = new WalletFixture(1_000_000);
        wallet.startTerm();
        List<RecordingConnection> connections = new ArrayList<>();
        for (String name : List.of("a1", "a2", "a3", "b1", "b2", "b3")) {
            var connection = new RecordingConnection();
            connections.add(connection);
            var node =
                    new NodeInfo(NodeInfo.Role.GATEWAY, name, connections.size(), name, name.substring(0, 1), name, "");
            wallet.replica.onMessage(
                    connection,
                    new CellHello(
                            2, new LeaseTerms(node, LeaseTerms.Durability.LOCAL, LeaseTerms.GrantMode.MEMORY), 0));
            wallet.commitAll();
            wallet.replica.onMessage(
                    connection,
                    new CellReport(
                            connections.size(),
                            new CellProgress(1, 0, 1, 1, 0, 0, 0),
                            CellPhase.SERVING,
                            List.of(),
                            new Amounts(),
                            new Amounts(),
                            new Amounts(),
                            2,
                            List.of()));
            wallet.commitAll();
        }
        wallet.runFor(Duration.ofMillis(20));
        assertThat(connections
                        .getFirst()
                        .takeMessages(BackupAssignment.class)
                        .getLast()
                        .stores())
                .extracting(NodeInfo::name)
                .startsWith("b1", "b2");
        assertThat(connections
                        .get(1)
                        .takeMessages(BackupAssignment.class)
                        .getLast()
                        .stores())
                .extracting(NodeInfo::name)
                .startsWith("b2", "b3");
    }
}
