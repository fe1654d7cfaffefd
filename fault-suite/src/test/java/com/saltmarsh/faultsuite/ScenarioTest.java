package com.saltmarsh.faultsuite;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.load.workload.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScenarioTest {
    @Test
    void keepsTimesOfEditsWhenLoadIsExtended() {
        for (Scenario scenario : Scenarios.listScenarios()) {
            assertThat(listEditPhases(scenario.extendLoad()))
                    .as(scenario.name())
                    .containsExactly(Phase.createEdits(0, scenario.durationSeconds(), 4));
        }
    }

    private static List<Phase> listEditPhases(Scenario scenario) {
        return scenario.createWorkload().getSpec().phases().stream()
                .filter(phase -> phase.kind() == Phase.Kind.EDITS)
                .toList();
    }
}
