package com.saltmarsh.receipt.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.model.NodeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowBackupDetectorTest {
    private static final NodeInfo FAST = new NodeInfo(NodeInfo.Role.GATEWAY, "fast", 1, "fast", "", "fast:1", "");
    private static final NodeInfo SLOW = new NodeInfo(NodeInfo.Role.GATEWAY, "slow", 1, "slow", "", "slow:1", "");

    private final SlowBackupDetector detector = new SlowBackupDetector();

    /** Runs one batch of 401 ms for each of {@code lagRecords}, and returns the stores that were found slow. */
    private List<NodeInfo> runBatches(Integer... lagRecords) {
        return Stream.of(lagRecords)
                .flatMap(lag -> {
                    detector.recordWait(FAST, 1_000_000);
                    detector.recordWait(SLOW, 400_000_000);
                    return detector.findSlowStore(lag).stream();
                })
                .toList();
    }

    @Test
    void findsSlowestStoreWhenLagGrowsForOneWindow() {
        assertThat(runBatches(100, 200, 300)).containsExactly(SLOW);
    }

    @Test
    void keepsStoresThatReduceABacklog() {
        assertThat(runBatches(600, 500, 400, 300, 200, 100)).isEmpty();
    }

    @Test
    void restartsWindowAfterCatchingUp() {
        assertThat(runBatches(100, 200)).isEmpty();
        detector.onCaughtUp();
        assertThat(runBatches(300, 400)).isEmpty();
    }
}
