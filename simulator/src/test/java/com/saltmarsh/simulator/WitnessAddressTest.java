package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.NodeInfo.Role;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WitnessAddressTest {
    @Test
    void cellBidsWhileEachWitnessReachesItselfAtItsBiddersAddress() {
        var fixture = new ScenarioFixture();
        fixture.cluster.getNetwork().setResolver((client, target) -> target.getRole() == Role.BIDDER ? client : target);
        fixture.cluster.addNode(Role.GATEWAY, "gateway-host");
        for (int index = 0; index < 3; index++) {
            fixture.cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        fixture.runForSeconds(3);

        fixture.startTraffic(Duration.ofMillis(20));
        fixture.runForSeconds(12);

        assertThat(fixture.answers).containsOnly("bid");
    }
}
