package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P5 for budgets that are spent within a second, on four gateways. */
class SmallBudgetTest {
    private static final long PRICE = 1000;

    @ParameterizedTest
    @CsvSource({
        "LOCAL, 40, 1, 200",
        "LOCAL, 40, 4, 200",
        "LOCAL, 300, 1, 2000",
        "LOCAL, 7, 2, 1000",
        "QUORUM, 40, 1, 200",
        "QUORUM, 300, 2, 2000"
    })
    void refusesNoRequestThatTheBudgetCoversIfTheDeadlineAllowsARecall(
            Durability durability, int bidCount, int busyGatewayCount, int rate) {
        assertThat(spendBudget(Duration.ofMillis(100), durability, bidCount, busyGatewayCount, rate))
                .hasSize(bidCount)
                .containsOnly("bid");
    }

    @Test
    @ExpectedToFail(value = "A recall takes longer than the deadline", withExceptions = AssertionError.class)
    void refusesNoRequestThatTheBudgetCoversWithinTenMilliseconds() {
        assertThat(spendBudget(Duration.ofMillis(10), Durability.LOCAL, 40, 1, 2000)
                        .subList(0, 38))
                .containsOnly("bid");
    }

    private static List<String> spendBudget(
            Duration deadline, Durability durability, int bidCount, int busyGatewayCount, int rate) {
        var scheduler = new Scheduler(1);
        var latencies = new Latencies(_ -> 500_000, _ -> 1_000_000, _ -> 5_000_000, _ -> 0);
        var cluster = new SimulatedCluster(
                scheduler,
                new ClusterConfig(
                        3,
                        durability,
                        GrantMode.MEMORY,
                        deadline,
                        Timeouts.DEFAULT,
                        latencies,
                        _ -> new SyntheticMatcher(),
                        true));
        cluster.addObserver(new MoneyChecker(cluster));
        for (int index = 0; index < 4; index++) {
            cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        scheduler.runFor(Duration.ofSeconds(3));
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, bidCount * PRICE, PRICE, PRICE)));
        scheduler.runFor(Duration.ofSeconds(1));

        List<String> answers = new ArrayList<>();
        for (int index = 0; index < bidCount; index++) {
            SimulatedNode gateway =
                    cluster.listNodes(Role.GATEWAY).get(scheduler.getRandom().nextInt(busyGatewayCount));
            cluster.sendRequest(gateway, SyntheticMatcher.createRequest(1, 0, 1, 0), new RecordingCaller(answers));
            scheduler.runFor(Duration.ofSeconds(1).dividedBy(rate));
        }
        scheduler.runFor(Duration.ofSeconds(1));
        return answers;
    }
}
