package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyPlacementTest {
    @Test
    void addsGatewayToThreeCopiesOnWalletReplicas() {
        List<NodeInfo> replicas = Stream.of("a", "b", "c")
                .map(name -> new NodeInfo(NodeInfo.Role.WALLET, name, 1, name, "", name, ""))
                .toList();
        var gateway = new NodeInfo(NodeInfo.Role.GATEWAY, "g", 1, "g", "", "g", "");
        assertThat(CopyPlacement.selectNextStore(replicas, List.of(gateway), CopyPlacement.HOST_COUNT))
                .contains(gateway);
    }
}
