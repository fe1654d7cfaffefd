package com.saltmarsh.receipt.finance;

import static com.saltmarsh.receipt.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.saltmarsh.protocol.model.Extent;
import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.TestNode;
import com.saltmarsh.receipt.replication.Inventory.Part;
import com.saltmarsh.receipt.storage.ReceiptFilter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogReaderTest {
    /** Enough for four pages. */
    private static final int BID_COUNT = 40_000;

    @Test
    void continuesOnTheBackupWhenTheGatewayStopsDuringScan(@TempDir Path root) throws Exception {
        try (var gateway = new TestNode(root, "gateway", NodeInfo.Role.GATEWAY);
                var backup = new TestNode(root, "backup", NodeInfo.Role.GATEWAY);
                var clients = backup.node.createClients()) {
            gateway.assignBackups(List.of(backup.info));
            gateway.log.openLog(1);
            for (int sequence = 0; sequence < BID_COUNT; sequence += 10_000) {
                gateway.appendBids(2, sequence, sequence + 10_000);
            }
            waitUntil(() -> gateway.backedUpPosition == gateway.syncedPosition);
            var part = new Part(new Extent(1, 1, gateway.syncedPosition), List.of(gateway.info, backup.info), false);
            Supplier<List<LogCursor>> cursors =
                    () -> List.of(new LogCursor(List.of(part), 1, ReceiptFilter.ALL, List.of()));
            LongStream.Builder sequences = LongStream.builder();

            LogReader.readLogs(
                    new ScanContext(clients, _ -> gateway.close()),
                    cursors.get(),
                    (_, logged) -> sequences.add(logged.receipt().sequence()));

            assertThat(sequences.build().toArray())
                    .isEqualTo(LongStream.range(0, BID_COUNT).toArray());
            assertThatThrownBy(() -> LogReader.readLogs(
                            new ScanContext(clients, _ -> backup.close()), cursors.get(), (_, _) -> {}))
                    .isInstanceOf(StoreUnavailableException.class);
        }
    }
}
