package com.saltmarsh.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SuccessorSelectorTest {
    private final SuccessorSelector selector = new SuccessorSelector();

    @Test
    void listsARestartedPeerLast() {
        selector.recordProbe(Map.of("a", 1L));
        selector.recordProbe(Map.of("a", 2L, "b", 2L));
        assertThat(selector.listSuccessors()).containsExactly("a", "b");

        selector.recordProbe(Map.of("b", 3L));
        selector.recordProbe(Map.of("a", 5L, "b", 4L));
        assertThat(selector.listSuccessors()).containsExactly("b", "a");
    }

    @Test
    void omitsALaggingPeer() {
        selector.recordProbe(Map.of("a", 1L));
        selector.recordProbe(Map.of("a", 1L, "b", 1_002L));

        assertThat(selector.listSuccessors()).containsExactly("b");
    }
}
