package com.saltmarsh.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.NodeInfo;
import com.saltmarsh.receipt.replication.Inventory;
import com.saltmarsh.receipt.replication.StoreClients;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreIdentityTest {
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "localhost"})
    void liveStoreDoesNotAnswerForDeadOneAtItsAddress(String deadHost, @TempDir Path root) throws Exception {
        try (var live = new TestNode(root, "live", NodeInfo.Role.GATEWAY);
                StoreClients clients = live.node.createClients()) {
            String address = live.info.peerAddress().replace("127.0.0.1", deadHost);
            var dead = new NodeInfo(NodeInfo.Role.GATEWAY, "dead", 1, "other-host", "", address, "");
            List<NodeInfo> stores = List.of(dead, live.info);

            Inventory inventory = clients.fetchInventory(stores, Duration.ofSeconds(30));

            assertThat(inventory.extentsByStore()).containsOnlyKeys(live.info);
            assertThat(inventory.listUnreachableStores(stores)).containsExactly(dead);
        }
    }
}
