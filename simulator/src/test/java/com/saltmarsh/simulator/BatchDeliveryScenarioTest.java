package com.saltmarsh.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.Timeouts;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch is funded and witnessed, and the cell loses the right to send it while its sync is stalled. */
class BatchDeliveryScenarioTest {
    private static final Duration STALL = Duration.ofMillis(200);

    private final ScenarioFixture fixture = new ScenarioFixture(
            Durability.LOCAL,
            WitnessPolicy.DEFAULT,
            Duration.ofSeconds(1),
            List.of("a", "b", "c"),
            /* embedsBidder= */ true);
    private final SimulatedCluster cluster = fixture.cluster;
    private final List<FundingSource> sources = new ArrayList<>();
    private SimulatedNode gateway;
    private int deliveredBatchCount;
    private long lastReportNanos;

    @BeforeEach
    void startCell() {
        cluster.setDeliveryDelay(_ -> 100_000);
        cluster.addObserver(new ClusterObserver() {
            @Override
            public void onBid(GatewayProcess process, Caller.Bid bid) {
                sources.add(bid.source());
            }

            @Override
            public void onBatchDelivery(int bidCount) {
                deliveredBatchCount++;
            }

            @Override
            public void onMessageSent(SimulatedProcess sender, Message message) {
                if (message instanceof CellReport) {
                    lastReportNanos = fixture.scheduler.getNanos();
                }
            }
        });
        gateway = cluster.addNode(Role.GATEWAY, "gateway-host", "a");
        List.of("first", "second", "third").forEach(host -> cluster.addNode(Role.BIDDER, host, "a"));
        fixture.runForSeconds(2);
    }

    @Test
    void batchIsNotDeliveredAfterTheLeaseHasExpired() {
        long previousReportNanos = lastReportNanos;
        fixture.scheduler.runUntil(
                "the cell reports", Duration.ofSeconds(1), () -> lastReportNanos > previousReportNanos);
        Duration confirmationDelay = Duration.ofMillis(10);
        fixture.scheduler.runFor(confirmationDelay);
        cluster.listNodes(Role.WALLET).forEach(node -> node.getProcess().pauseFor(Duration.ofSeconds(20)));
        // The lease expires in the middle of the second stall.
        fixture.scheduler.runFor(Timeouts.DEFAULT
                .leaseTtl()
                .minus(confirmationDelay)
                .minus(STALL.multipliedBy(2))
                .minus(STALL.dividedBy(2)));
        assertStalledBatchIsDelivered();

        sendRequestDuringStall(() -> {});

        assertThat(deliveredBatchCount).isOne();
        assertThat(fixture.answers).containsExactly("bid", "unavailable");
    }

    @Test
    void batchIsNotDeliveredBelowAFloorThatHasRisenSince() {
        assertStalledBatchIsDelivered();

        sendRequestDuringStall(() -> {
            cluster.addNode(Role.BIDDER, "fourth", "b");
            cluster.addNode(Role.BIDDER, "fifth", "c");
        });
        fixture.runForSeconds(1);

        assertThat(deliveredBatchCount).isOne();
        assertThat(fixture.answers).containsExactly("bid", "bid");
    }

    /** Shows that the stall alone does not keep a request out of a batch. */
    private void assertStalledBatchIsDelivered() {
        sendRequestDuringStall(() -> {});
        assertThat(deliveredBatchCount).isOne();
        assertThat(sources).containsExactly(FundingSource.CELL);
    }

    /** Runs {@code change} once the request is funded. Takes twice {@link #STALL}. */
    private void sendRequestDuringStall(Runnable change) {
        gateway.getDisk().stallUntil(fixture.scheduler.getNanos() + STALL.toNanos());
        fixture.sendRequest(gateway);
        fixture.scheduler.scheduleAfter(5_000_000, change);
        fixture.scheduler.runFor(STALL.multipliedBy(2));
    }
}
