package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.Timeouts;
import com.saltmarsh.protocol.message.CellMessage.BudgetNotice;
import com.saltmarsh.protocol.message.CellMessage.GrantReply;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.LeaseTerms.GrantMode;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.simulator.check.MoneyChecker;
import com.saltmarsh.simulator.cluster.ClusterConfig;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.Latencies;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

    /** Each of these seeds has shown a miss. */
    @ParameterizedTest
    @ValueSource(longs = {7, 33, 42, 59, 62, 77, 80, 94, 218, 279, 417})
    void missesNoImpressionOfACascadeIfTheDeadlineAllowsARecall(long seed) {
        var scenario = new SmallBudgetScenario(seed);
        assertThat(scenario.findMisses()).as("%s", scenario).isEmpty();
    }

    @Test
    void cascadeOfCampaignsThatLastMillisecondsLeavesHalfOfTheDeadlineUnused() {
        var scheduler = new Scheduler(1);
        SimulatedCluster cluster = startCluster(scheduler, Duration.ofMillis(100), Durability.LOCAL, 16);
        List<Campaign> campaigns = new ArrayList<>();
        for (int index = 0; index < 32; index++) {
            long priceMicros = 2 * PRICE - index;
            long bidCount = index == 31 ? 1_000_000 : scheduler.getRandom().nextInt(100, 700);
            campaigns.add(SyntheticMatcher.createCampaign(index, bidCount * priceMicros, priceMicros, priceMicros));
        }
        cluster.putCampaigns(campaigns);
        scheduler.runFor(Duration.ofSeconds(1));
        List<SimulatedNode> gateways = cluster.listNodes(Role.GATEWAY);

        List<String> timelyAnswers = new ArrayList<>();
        for (int index = 0; index < 14_000; index++) {
            List<String> answers = new ArrayList<>();
            cluster.sendRequest(
                    scheduler.pickElement(gateways),
                    SyntheticMatcher.createRequest(-1, 0, 1, 0),
                    new RecordingCaller(answers));
            scheduler.scheduleAfter(50_000_000, () -> timelyAnswers.addAll(answers));
            scheduler.runFor(Duration.ofNanos(8000));
        }
        scheduler.runFor(Duration.ofMillis(100));

        assertThat(Collections.frequency(timelyAnswers, "bid")).isEqualTo(14_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 6})
    void firstDeferredRequestStartsItsRecallBeforeTheNextTick(int offsetMillis) {
        ScenarioFixture fixture = startTwoCellsWithFortyBids();
        fixture.scheduler.runFor(Duration.ofMillis(offsetMillis));
        List<Long> deferralNanos = new ArrayList<>();
        List<Long> recallNanos = new ArrayList<>();
        fixture.cluster.addObserver(new ClusterObserver() {
            @Override
            public void onMessageSent(SimulatedProcess sender, Message message) {
                if (message instanceof GrantReply reply && reply.grants().isEmpty()) {
                    deferralNanos.add(fixture.scheduler.getNanos());
                } else if (message instanceof BudgetNotice notice && notice.urgent()) {
                    recallNanos.add(fixture.scheduler.getNanos());
                }
            }
        });

        fixture.cluster.sendRequest(
                fixture.cluster.listNodes(Role.GATEWAY).getFirst(),
                SyntheticMatcher.createRequest(0b10, 0, 30, 0),
                new RecordingCaller(fixture.answers));
        fixture.runForSeconds(1);

        assertThat(recallNanos.getFirst() - deferralNanos.getFirst()).isLessThan(1_000_000);
    }

    @Test
    void requestWithAShortTmaxIsNotDeferredForARecall() {
        ScenarioFixture fixture = startTwoCells();
        // The first cell and the wallet hold one price of campaign 1 each. Only the wallet can pay for campaign 2.
        fixture.cluster.putCampaigns(List.of(
                SyntheticMatcher.createCampaign(1, 4 * PRICE, 2 * PRICE, 2 * PRICE),
                SyntheticMatcher.createCampaign(2, PRICE, PRICE, PRICE)));
        fixture.runForSeconds(1);
        SimulatedNode gateway = fixture.cluster.listNodes(Role.GATEWAY).stream()
                .filter(node -> fixture.findLease(node).getHeldMicros(1) == 0)
                .findFirst()
                .orElseThrow();

        for (int index = 0; index < 2; index++) {
            fixture.cluster.sendRequest(
                    gateway, SyntheticMatcher.createRequest(0b110, 0, 1, 8), new RecordingCaller(fixture.answers));
        }
        fixture.runForSeconds(1);

        assertThat(fixture.answers).containsExactly("bid", "bid");
    }

    @Test
    void refusesNoRequestOfABurstOnManyGatewaysIfTheDeadlineAllowsARecall() {
        assertThat(sendBurst(Duration.ofMillis(100))).hasSize(256).containsOnly("bid");
    }

    @Test
    @ExpectedToFail(value = "A grant from recalled money is late", withExceptions = AssertionError.class)
    void refusesNoRequestOfABurstOnManyGatewaysWithinTenMilliseconds() {
        assertThat(sendBurst(Duration.ofMillis(10))).containsOnly("bid");
    }

    /** Asks 28 of 32 gateways for 95% of a budget within 1 ms, as the traffic does for the last campaign of a full-size cascade. */
    private static List<String> sendBurst(Duration deadline) {
        var scheduler = new Scheduler(1);
        SimulatedCluster cluster = startCluster(scheduler, deadline, Durability.LOCAL, 32);
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 270 * PRICE, PRICE, PRICE)));
        scheduler.runFor(Duration.ofSeconds(1));
        List<SimulatedNode> gateways = cluster.listNodes(Role.GATEWAY);
        List<String> answers = new ArrayList<>();
        for (int index = 0; index < 256; index++) {
            cluster.sendRequest(
                    gateways.get(index % 28), SyntheticMatcher.createRequest(1, 0, 1, 0), new RecordingCaller(answers));
            scheduler.runFor(Duration.ofNanos(4000));
        }
        scheduler.runFor(deadline);
        return answers;
    }

    @Test
    @ExpectedToFail(value = "A recall takes longer than the deadline", withExceptions = AssertionError.class)
    void refusesNoRequestThatTheBudgetCoversWithinTenMilliseconds() {
        assertThat(spendBudget(Duration.ofMillis(10), Durability.LOCAL, 40, 1, 2000)
                        .subList(0, 38))
                .containsOnly("bid");
    }

    @Test
    @ExpectedToFail(
            value = "The wallet keeps the last price unless every cell's grants are late",
            withExceptions = AssertionError.class)
    void spendsTheLastPriceThroughAGatewayWhoseGrantsAreLate() {
        ScenarioFixture fixture = startTwoCellsWithFortyBids();
        SimulatedNode gateway = fixture.cluster.listNodes(Role.GATEWAY).getFirst();
        gateway.setExtraWalletDelay(Duration.ofMillis(110));

        sendRequests(fixture, gateway, 1000);

        assertThat(fixture.sumSentMicros()).isEqualTo(40 * PRICE);
    }

    @Test
    @ExpectedToFail(value = "A stalled gateway cannot return its slice", withExceptions = AssertionError.class)
    void refusesNoRequestThatTheBudgetCoversWhileAnotherGatewayStalls() {
        ScenarioFixture fixture = startTwoCellsWithFortyBids();
        List<SimulatedNode> gateways = fixture.cluster.listNodes(Role.GATEWAY);
        gateways.getLast().getProcess().pauseFor(Duration.ofMillis(500));

        sendRequests(fixture, gateways.getFirst(), 38);

        assertThat(fixture.answers).containsOnly("bid");
    }

    private static ScenarioFixture startTwoCells() {
        var fixture = new ScenarioFixture();
        for (int index = 0; index < 2; index++) {
            fixture.cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
            fixture.cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        fixture.runForSeconds(3);
        return fixture;
    }

    private static ScenarioFixture startTwoCellsWithFortyBids() {
        ScenarioFixture fixture = startTwoCells();
        fixture.cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(1, 40 * PRICE, PRICE, PRICE)));
        fixture.runForSeconds(1);
        return fixture;
    }

    private static void sendRequests(ScenarioFixture fixture, SimulatedNode gateway, int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            fixture.cluster.sendRequest(
                    gateway, SyntheticMatcher.createRequest(0b10, 0, 1, 0), new RecordingCaller(fixture.answers));
            fixture.scheduler.runFor(Duration.ofMillis(5));
        }
        fixture.runForSeconds(1);
    }

    private static SimulatedCluster startCluster(
            Scheduler scheduler, Duration deadline, Durability durability, int gatewayCount) {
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
        for (int index = 0; index < gatewayCount; index++) {
            cluster.addNode(Role.GATEWAY, "gateway-host-" + index);
            cluster.addNode(Role.BIDDER, "bidder-host-" + index);
        }
        scheduler.runFor(Duration.ofSeconds(3));
        return cluster;
    }

    private static List<String> spendBudget(
            Duration deadline, Durability durability, int bidCount, int busyGatewayCount, int rate) {
        var scheduler = new Scheduler(1);
        SimulatedCluster cluster = startCluster(scheduler, deadline, durability, 4);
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
