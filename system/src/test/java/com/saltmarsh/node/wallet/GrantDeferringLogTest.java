package com.saltmarsh.node.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.model.Grant;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GrantDeferringLogTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<LeaderCommand> appended = new ArrayList<>();
    private final GrantDeferringLog log =
            new GrantDeferringLog((_, command) -> appended.add(command), channel.eventLoop());
    private final LeaderCommand answeredGrant = createGrants(1, true);

    @Test
    void appendsAnAnsweredGrantAfterTheDelay() {
        for (int count = 0; count < 2; count++) {
            log.append(1, answeredGrant);
            assertThat(appended).hasSize(count);
            channel.advanceTimeBy(GrantDeferringLog.MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
            assertThat(appended).hasSize(count + 1);
        }
    }

    @Test
    void appendsOtherCommandsAtOnceAndInOrder() {
        for (LeaderCommand command : List.of(
                new LeaderCommand.FenceLease(1),
                createGrants(1, false),
                createGrants(GrantDeferringLog.MAX_DEFERRED_GRANTS, true))) {
            appended.clear();
            log.append(1, answeredGrant);
            log.append(1, command);
            assertThat(appended).containsExactly(answeredGrant, command);
        }
    }

    private static LeaderCommand createGrants(int grantCount, boolean answered) {
        return new LeaderCommand.RecordGrants(1, Collections.nCopies(grantCount, new Grant(1, 0, 0, 1000)), answered);
    }
}
