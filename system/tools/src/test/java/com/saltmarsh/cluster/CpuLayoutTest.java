package com.saltmarsh.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.saltmarsh.os.CpuSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuLayoutTest {
    @Test
    void givesOnlyGatewaysTheirOwnCpusOnASmallMachine() {
        var layout = new CpuLayout(CpuSet.parse("4-5,8-9"), 2, 2);

        assertThat(layout.createOptions(NodeRole.GATEWAY, 1)).containsExactly("--cpus=8,9", "--event-loop-cpus=5");
        assertThat(layout.createOptions(NodeRole.BIDDER, 0)).containsExactly("--cpus=8,9");
    }

    @Test
    void givesBiddersTheirOwnCpusIfEnoughRemain() {
        var layout = new CpuLayout(CpuSet.parse("0-4"), 1, 2);

        assertThat(layout.createOptions(NodeRole.BIDDER, 1)).containsExactly("--cpus=3,4", "--event-loop-cpus=2");
        assertThat(layout.createOptions(NodeRole.WALLET, 0)).containsExactly("--cpus=3,4");
    }

    @Test
    void keepsWalletsAndBackgroundThreadsOffHalfOfTheSharedCpus() {
        var layout = new CpuLayout(CpuSet.parse("0-7"), 4, 12);

        assertThat(layout.createOptions(NodeRole.BIDDER, 0)).containsExactly("--cpus=4,5,6,7", "--background-cpus=6");
        assertThat(layout.createOptions(NodeRole.WALLET, 0))
                .containsExactly("--cpus=4,5,6,7", "--background-cpus=7", "--event-loop-cpus=7");
    }

    @Test
    void refusesALayoutWithoutASharedCpu() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new CpuLayout(CpuSet.parse("0-1"), 2, 2).createOptions(NodeRole.WALLET, 0))
                .withMessageContaining("gateways=2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1,", "3-1", "-1", "a", "0-9999"})
    void refusesAMalformedList(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> CpuSet.parse(text))
                .withMessageContaining("0-3,8");
    }
}
