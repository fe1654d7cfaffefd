package com.saltmarsh.protocol.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ManualClock;
import com.saltmarsh.protocol.ledger.LeaderCommand;
import com.saltmarsh.protocol.ledger.LeaderCommand.FenceLease;
import com.saltmarsh.protocol.ledger.LeaderCommand.RecordGrants;
import com.saltmarsh.protocol.model.Grant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CommandPipelineTest {
    static List<LeaderCommand> listAwaitedCommands() {
        return List.of(new FenceLease(1), createGrants(2, /* answered= */ false));
    }

    @ParameterizedTest
    @MethodSource("listAwaitedCommands")
    void awaitedCommandIsAppendedAtOnceAfterTheDeferredGrants(LeaderCommand awaitedCommand) {
        List<LeaderCommand> appended = new ArrayList<>();
        var pipeline = new CommandPipeline(1, (_, command) -> appended.add(command), new ManualClock());
        LeaderCommand first = createGrants(0, /* answered= */ true);
        LeaderCommand second = createGrants(1, /* answered= */ true);

        pipeline.appendCommand(first, _ -> {});
        pipeline.appendCommand(second, _ -> {});
        assertThat(appended).isEmpty();

        pipeline.appendCommand(awaitedCommand, _ -> {});
        assertThat(appended).containsExactly(first, second, awaitedCommand);
    }

    private static LeaderCommand createGrants(long sequence, boolean answered) {
        return new RecordGrants(1, List.of(new Grant(2, sequence, 0, 1000)), answered);
    }
}
