package com.saltmarsh.simulator;

import static com.saltmarsh.simulator.ScenarioFixture.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.campaign.Pacing;
import com.saltmarsh.protocol.ledger.Accounts.Field;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.MessageCounter;
import com.saltmarsh.simulator.cluster.Scheduler;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One paced campaign, by default even with a flight of 50 s and thus a burst of 2%. No other campaign matches its requests. */
class ThrottledCampaignTest {
    private static final int CELL_COUNT = 6;
    private static final int FLIGHT_SECONDS = 50;
    private static final int CAMPAIGN_INDEX = 1;
    private static final Pacing EVEN_PACING = new Pacing(Pacing.Mode.EVEN, Pacing.NO_DAILY_BUDGET, "UTC");

    private final MessageCounter walletMessages = new MessageCounter(Role.WALLET);
    private ScenarioFixture fixture;
    private Scheduler scheduler;
    private List<SimulatedNode> gateways;
    private Campaign campaign;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followsItsScheduleWithoutGrantsUnderDemandInEveryCell(boolean embedsBidder) {
        startFlight(1000, embedsBidder);
        sendRequestsEvery(Duration.ofMillis(5), () -> scheduler.pickElement(gateways));

        assertOnSchedule(20);

        assertThat(walletMessages.getCounts()).doesNotContainKey("GrantBatch");
        assertThat(fixture.answers).containsOnly("bid", "no-match");
    }

    @Test
    void followsDemandThatMovesBetweenCells() {
        startFlight(1000, true);
        sendRequestsEvery(
                Duration.ofMillis(5), () -> gateways.get((int) (scheduler.getEpochMillis() / 7000 % CELL_COUNT)));

        assertOnSchedule(FLIGHT_SECONDS);

        assertThat(countBids()).isGreaterThanOrEqualTo(990);
    }

    @Test
    void spendsABurstOfTwoPricesUnderDemandThatIsRareInEachCell() {
        startFlight(20, true);
        sendRequestsEvery(Duration.ofMillis(600), () -> scheduler.pickElement(gateways));

        assertOnSchedule(FLIGHT_SECONDS);
    }

    @Test
    void continuesUnderANewLeader() {
        startFlight(1000, true);
        sendRequestsEvery(Duration.ofMillis(5), () -> scheduler.pickElement(gateways));
        fixture.runForSeconds(3);

        fixture.cluster.getConsensus().getLeaderNode().getProcess().cutPower();
        fixture.runForSeconds(5);
        fixture.answers.clear();
        fixture.runForSeconds(5);

        assertThat(countBids()).isBetween(95, 115);
    }

    @Test
    void reachesANewCellWhileEveryOtherHasMoney() {
        startFlight(1_000_000, true, Duration.ofHours(1));
        fixture.runForSeconds(2);
        SimulatedNode gateway = fixture.cluster.addNode(Role.GATEWAY, "new-host");
        scheduler.runUntil(
                "the gateway is ready",
                Duration.ofSeconds(10),
                () -> gateway.getProcess().isReady());

        sendRequestsEvery(Duration.ofMillis(100), () -> gateway);
        fixture.runForSeconds(2);

        assertThat(fixture.answers).contains("bid").doesNotContain("no-match");
    }

    /** It releases 280 prices a second, and its burst holds 60 s of that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isNeverSkippedWithAmpleReleasedMoney(boolean embedsBidder) {
        startFlight(1_000_000, embedsBidder, Duration.ofHours(1));
        fixture.runForSeconds(5);
        byte[] body = SyntheticMatcher.createRequest(1 << CAMPAIGN_INDEX, 0, 1, 0);

        for (int index = 0; index < 300; index++) {
            fixture.cluster.sendRequest(gateways.getLast(), body, new RecordingCaller(fixture.answers));
            scheduler.runFor(Duration.ofNanos(500_000));
        }
        fixture.runForSeconds(1);

        assertThat(fixture.answers).hasSize(300).containsOnly("bid");
    }

    @Test
    void fundsEveryCellWithoutGrantsOnceItsReleasedMoneyIsAmple() {
        startCluster(true);
        createCampaign(1_000_000, Duration.ofHours(1), new Pacing(Pacing.Mode.ASAP, 1000 * PRICE, "UTC"));
        fixture.runForSeconds(3);
        SimulatedNode leader = fixture.cluster.getConsensus().getLeaderNode();
        byte[] body = SyntheticMatcher.createRequest(1 << CAMPAIGN_INDEX, 0, 1, 0);

        leader.getProcess().pauseFor(Duration.ofMillis(50));
        gateways.forEach(gateway -> fixture.cluster.sendRequest(gateway, body, new RecordingCaller(fixture.answers)));
        fixture.runForSeconds(1);

        assertThat(fixture.answers).hasSize(CELL_COUNT).containsOnly("bid");
    }

    /** It releases one price a second, and its first review precedes its adoption by any cell. */
    @ParameterizedTest
    @ValueSource(ints = {0, CELL_COUNT - 1})
    void probesEveryCellAfterItsCreation(int gatewayIndex) {
        startCluster(true);
        gateways.forEach(gateway -> gateway.getProcess().pauseFor(Duration.ofMillis(50)));
        createCampaign(3600, Duration.ofHours(1), EVEN_PACING);
        fixture.runForSeconds(CELL_COUNT + 2);

        sendRequestsEvery(Duration.ofMillis(100), () -> gateways.get(gatewayIndex));
        fixture.runForSeconds(1);

        assertThat(fixture.answers).contains("bid");
    }

    @Test
    void returnsItsMoneyAtAPause() {
        startFlight(100_000, true);
        sendRequestsEvery(Duration.ofMillis(5), gateways::getFirst);
        scheduler.runFor(Duration.ofMillis(300));
        assertThat(getLeasedMicros()).isPositive();

        fixture.cluster.putCampaigns(List.of(campaign.withStatus(Campaign.Status.PAUSED)));
        fixture.runForSeconds(1);

        assertThat(getLeasedMicros()).isZero();
    }

    private void startFlight(int priceCount, boolean embedsBidder) {
        startFlight(priceCount, embedsBidder, Duration.ofSeconds(FLIGHT_SECONDS));
    }

    private void startFlight(int priceCount, boolean embedsBidder, Duration duration) {
        startCluster(embedsBidder);
        createCampaign(priceCount, duration, EVEN_PACING);
    }

    private void startCluster(boolean embedsBidder) {
        fixture = new ScenarioFixture(
                Durability.LOCAL, WitnessPolicy.DEFAULT, Duration.ofMillis(10), List.of(""), embedsBidder);
        scheduler = fixture.scheduler;
        for (int index = 0; index < CELL_COUNT * 4; index++) {
            fixture.cluster.addNode(index % 4 == 0 ? Role.GATEWAY : Role.BIDDER, "host-" + index);
        }
        gateways = fixture.cluster.listNodes(Role.GATEWAY);
        fixture.runForSeconds(3);
    }

    private void createCampaign(int priceCount, Duration duration, Pacing pacing) {
        Instant startTime = Instant.ofEpochMilli(scheduler.getEpochMillis() + 1000);
        campaign = SyntheticMatcher.createCampaign(CAMPAIGN_INDEX, priceCount * PRICE, PRICE, PRICE)
                .withFlight(startTime, startTime.plus(duration))
                .withPacing(pacing);
        fixture.cluster.putCampaigns(List.of(campaign));
        fixture.runForSeconds(1);
        fixture.cluster.addObserver(walletMessages);
    }

    private void sendRequestsEvery(Duration interval, Supplier<SimulatedNode> gatewaySelector) {
        byte[] body = SyntheticMatcher.createRequest(1 << CAMPAIGN_INDEX, 0, 1, 0);
        scheduler.scheduleEvery(
                interval,
                () -> fixture.cluster.sendRequest(gatewaySelector.get(), body, new RecordingCaller(fixture.answers)));
    }

    /** Runs from the start of the flight, and allows 2% of the budget or two prices. */
    private void assertOnSchedule(int seconds) {
        double priceCount = (double) campaign.budgetMicros() / PRICE;
        for (int millis = 100; millis <= 1000 * seconds; millis += 100) {
            scheduler.runFor(Duration.ofMillis(100));
            double expectedCount = priceCount * Math.min(1, millis / (980.0 * FLIGHT_SECONDS));
            assertThat(Math.abs(countBids() - expectedCount))
                    .as("the distance from the schedule after %d ms, in prices", millis)
                    .isLessThanOrEqualTo(Math.max(2, 0.02 * priceCount));
        }
    }

    private int countBids() {
        return Collections.frequency(fixture.answers, "bid");
    }

    private long getLeasedMicros() {
        return fixture.cluster.getLedger().getCampaigns().getAccounts().get(CAMPAIGN_INDEX, Field.LEASED);
    }
}
