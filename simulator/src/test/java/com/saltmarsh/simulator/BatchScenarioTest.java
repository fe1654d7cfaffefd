package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.campaign.Campaign;
import com.saltmarsh.protocol.cell.Caller;
import com.saltmarsh.protocol.message.CellMessage.CellReport;
import com.saltmarsh.protocol.message.Message;
import com.saltmarsh.protocol.model.FundingSource;
import com.saltmarsh.protocol.model.LeaseTerms.Durability;
import com.saltmarsh.protocol.model.NodeInfo.Role;
import com.saltmarsh.protocol.model.WitnessPolicy;
import com.saltmarsh.simulator.cluster.ClusterObserver;
import com.saltmarsh.simulator.cluster.GatewayProcess;
import com.saltmarsh.simulator.cluster.SimulatedCluster;
import com.saltmarsh.simulator.cluster.SimulatedNode;
import com.saltmarsh.simulator.cluster.SimulatedProcess;
import com.saltmarsh.simulator.fault.SyntheticMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway whose worker passes 10,000 requests/s to the cell in batches. Every test ends with exact spend. */
class BatchScenarioTest {
    private static final long PRICE = ScenarioFixture.PRICE;

    private final ScenarioFixture fixture = new ScenarioFixture(
            Durability.LOCAL, WitnessPolicy.DEFAULT, Duration.ofMillis(50), List.of(""), /* embedsBidder= */ true);
    private final SimulatedCluster cluster = fixture.cluster;
    private final List<FundingSource> sources = new ArrayList<>();
    private final List<CellReport> reports = new ArrayList<>();

    /** For each written bid, the catalog version of the latest report. */
    private final List<Long> confirmedVersions = new ArrayList<>();

    /** For each bid, the catalog version of the cell at its handover. */
    private final List<Long> handoverVersions = new ArrayList<>();

    private SimulatedNode gateway;

    @BeforeEach
    void startCell() {
        cluster.setDeliveryDelay(_ -> 100_000);
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBid(GatewayProcess process, Caller.Bid bid) {
                sources.add(bid.source());
                handoverVersions.add(process.getProtocol().getStatus().catalogVersion());
            }

            @Override
            public void onBidWritten(Caller.Bid bid) {
                confirmedVersions.add(reports.getLast().progress().catalogVersion());
            }

            @Override
            public void onMessageSent(SimulatedProcess sender, Message message) {
                if (message instanceof CellReport report) {
                    reports.add(report);
                }
            }
        });
        gateway = cluster.addNode(Role.GATEWAY, "g");
        List.of("a", "b", "c").forEach(host -> cluster.addNode(Role.BIDDER, host));
        fixture.runForSeconds(2);
        fixture.startTraffic(Duration.ofNanos(100_000));
        // The cell's slice follows the demand.
        runForMillis(2500);
        sources.clear();
    }

    @AfterEach
    void checkSpend() {
        fixture.stopTraffic();
        fixture.runForSeconds(1);
        assertThat(fixture.getSpend().spentMicros()).isEqualTo(fixture.sumSentMicros());
        assertThat(getProcess().getUnansweredCount()).isZero();
        assertThat(getProcess().getProtocol().getStatus().inFlightRequestCount())
                .isZero();
        fixture.reconcileReceipts();
    }

    @Test
    void cellFundsEveryRequestItself() {
        runForMillis(100);

        assertThat(fixture.answers).containsOnly("bid");
        assertThat(sources).containsOnly(FundingSource.CELL);
    }

    @Test
    void burstForACampaignWithLittleMoneyStaysInBatchesAndRefillsDistantRunnersUp() {
        fixture.stopTraffic();
        cluster.putCampaigns(IntStream.rangeClosed(1, 8)
                .mapToObj(index -> SyntheticMatcher.createCampaign(index, 2000 * PRICE, PRICE - index, PRICE))
                .toList());
        runForMillis(300);
        sources.clear();
        for (int count = 0; count < 1800; count++) {
            cluster.sendRequest(
                    gateway,
                    SyntheticMatcher.createRequest(0b1_1111_1110, 0, 1, 0),
                    new RecordingCaller(new ArrayList<>()));
            fixture.scheduler.runFor(Duration.ofNanos(100_000));
        }

        Set<Integer> refilledIndexes = new HashSet<>();
        reports.forEach(report -> report.refillRequests().forEach((index, _) -> refilledIndexes.add(index)));
        assertThat(refilledIndexes).contains(1, 2, 3, 4, 5, 6, 7, 8);
        assertThat(sources).hasSizeGreaterThan(1700).containsOnly(FundingSource.CELL);
    }

    @Test
    void batchWaitsForItsSync() {
        gateway.getDisk().stallUntil(fixture.scheduler.getNanos() + 100_000_000);
        runForMillis(5);
        sources.clear();
        runForMillis(90);

        assertThat(sources).isEmpty();
        assertThat(fixture.answers).contains("timeout");
    }

    @Test
    void batchWaitsForTwoWitnesses() {
        cluster.listNodes(Role.BIDDER)
                .subList(0, 2)
                .forEach(node -> node.getProcess().pauseFor(Duration.ofMillis(20)));
        runForMillis(5);
        sources.clear();
        runForMillis(14);
        assertThat(sources).isEmpty();

        runForMillis(50);
        assertThat(fixture.answers).containsOnly("bid");
    }

    @Test
    void expiredDeliveryIsRenewedOrVoidedApartFromItsBatch() {
        cluster.setDeliveryDelay(random -> random.nextInt(3) == 0 ? 20_000_000 : 100_000);
        runForMillis(200);

        assertThat(Collections.frequency(fixture.answers, "timeout")).isBetween(10, 200);
    }

    @Test
    void pauseBindsAtOnceAndIsConfirmedAfterTheLastWrite() {
        cluster.setDeliveryDelay(_ -> 9_000_000);
        // Reports leave at several offsets from the pause, so that one is due while bids are being written.
        for (int delayMillis = 0; delayMillis < 40; delayMillis += 4) {
            putCampaign(Campaign.Status.ACTIVE);
            runForMillis(200 + delayMillis);
            long activeVersion = reports.getLast().progress().catalogVersion();
            assertThat(sources.getLast()).isEqualTo(FundingSource.CELL);
            confirmedVersions.clear();
            putCampaign(Campaign.Status.PAUSED);
            runForMillis(150);

            assertThat(reports.getLast().progress().catalogVersion()).isGreaterThan(activeVersion);
            assertThat(confirmedVersions).containsOnly(activeVersion);
            assertThat(handoverVersions.getLast()).isEqualTo(activeVersion);
        }
    }

    @Test
    void replacementOfAWitnessLosesNoRequest() {
        cluster.addNode(Role.BIDDER, "d");
        fixture.runForSeconds(1);
        cluster.listNodes(Role.BIDDER).getFirst().getProcess().kill();
        fixture.runForSeconds(1);

        assertThat(fixture.answers).containsOnly("bid");
    }

    @Test
    void reportHasOneEntryForEachCampaignOfItsBatches() {
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(1, 1_000_000 * PRICE, PRICE, PRICE)));
        runForMillis(300);
        List<String> otherAnswers = new ArrayList<>();
        for (int count = 0; count < 1000; count++) {
            cluster.sendRequest(gateway, SyntheticMatcher.createRequest(2, 0, 1, 0), new RecordingCaller(otherAnswers));
            fixture.scheduler.runFor(Duration.ofNanos(100_000));
        }
        runForMillis(200);

        assertThat(otherAnswers).hasSize(1000).containsOnly("bid");
        assertThat(cluster.getLedger()
                        .getSpendReport(1, fixture.scheduler.getEpochMillis())
                        .spentMicros())
                .isEqualTo(1000 * PRICE);
        assertThat(reports.stream()
                        .flatMap(report -> report.ranges().stream())
                        .mapToInt(range -> range.sliceSpend().size()))
                .allMatch(entryCount -> entryCount < 50);
    }

    private void putCampaign(Campaign.Status status) {
        cluster.putCampaigns(List.of(SyntheticMatcher.createCampaign(0, 1_000_000 * PRICE, PRICE, PRICE)
                .withStatus(status)));
    }

    private GatewayProcess getProcess() {
        return (GatewayProcess) gateway.getProcess();
    }

    private void runForMillis(int millis) {
        fixture.scheduler.runFor(Duration.ofMillis(millis));
    }
}
