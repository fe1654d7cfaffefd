package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.cell.BackupSelector;
import com.saltmarsh.protocol.model.CopyPlacement;
import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's name is its role ({@code g} or {@code w}), its host (a digit) and optionally its zone (a letter). */
class BackupSelectorTest {
    private static NodeInfo parseNode(String name) {
        NodeInfo.Role role = name.startsWith("w") ? NodeInfo.Role.WALLET : NodeInfo.Role.GATEWAY;
        return new NodeInfo(role, name, 1, name.substring(1, 2), name.substring(2), name + ":1", "");
    }

    private static List<NodeInfo> parseNodes(String names) {
        return Stream.of(names.split(" ")).map(BackupSelectorTest::parseNode).toList();
    }

    private static BackupSelector createSelector(String gateway, String stores) {
        return BackupSelector.UNASSIGNED.withStores(parseNode(gateway), parseNodes(stores), CopyPlacement.HOST_COUNT);
    }

    @ParameterizedTest
    @CsvSource({
        "g0, w4 g1 g2 g3, g1 g2, 0",
        "g0, g1 w0 w1 w2, g1 w2, 0",
        "g0, g1 w0 w1, g1, 1",
        "g0, w0, w0, 2",
        "g0a, g1a g2b g3b g4c, g2b g4c, 0",
        "g0a, g1a g2a w3b, w3b g1a, 0",
        "g0a, g1b g2b w3c, g1b g2b, 0"
    })
    void spreadsBackupsOverHostsAndZones(String gateway, String stores, String expectedBackups, int missingHostCount) {
        BackupSelector selector = createSelector(gateway, stores);
        assertThat(selector.getBackups()).isEqualTo(parseNodes(expectedBackups));
        assertThat(selector.countMissingHosts()).isEqualTo(missingHostCount);
    }

    @Test
    void degradesToOneBackupUntilTheThirdHostReturns() {
        BackupSelector degraded = createSelector("g0", "w0 w1 w2").withFailedStore(parseNode("w1"));
        assertThat(degraded.getBackups()).isEqualTo(parseNodes("w2"));
        assertThat(degraded.countMissingHosts()).isOne();
        assertThat(degraded.withWorkingStore(parseNode("w1")).getBackups()).isEqualTo(parseNodes("w2 w1"));
    }

    @Test
    void retriesStoresInTurnWhenAllHaveFailed() {
        BackupSelector selector =
                createSelector("g0", "g1 w2").withFailedStore(parseNode("g1")).withFailedStore(parseNode("w2"));
        assertThat(selector.countMissingHosts()).isEqualTo(2);
        assertThat(selector.getBackups()).isEqualTo(parseNodes("g1"));
        assertThat(selector.withFailedStore(parseNode("g1")).getBackups()).isEqualTo(parseNodes("w2"));
    }
}
