package com.saltmarsh.protocol.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bid has no outcome between its handover to a worker and that worker's result. */
class DeliveryTest extends PipelineFixture {
    private static final long CATALOG_VERSION = 7;

    private final List<Delivery> deliveries = new ArrayList<>();

    @Override
    public void deliverBids(Delivery delivery) {
        deliveries.add(delivery);
    }

    @BeforeEach
    void startDelivery() {
        assertThat(pipeline.deliveries.confirmCatalogVersion(CATALOG_VERSION)).isEqualTo(CATALOG_VERSION);
        receiveOffer();
        advanceMillis(0);
        receiveGrant(WINNER);
        finishSync();
        advanceMillis(1);

        assertThat(deliveries).hasSize(1);
        assertThat(logRecords).containsExactly("receipt 0");
    }

    @Test
    void recordsSentOutcomeOnlyAfterTheWrite() {
        advanceMillis(100);
        assertThat(logRecords).containsExactly("receipt 0");
        assertThat(pipeline.getInFlightCount()).isOne();

        finishDelivery(Delivery.Result.WRITTEN);

        assertThat(logRecords).hasSize(2).doesNotContain("void");
        assertThat(answers).isEmpty();
        assertThat(pipeline.getInFlightCount()).isZero();
    }

    @Test
    void voidsDiscardedBid() {
        finishDelivery(Delivery.Result.DISCARDED);

        assertThat(logRecords).containsExactly("receipt 0", "void");
        assertThat(answers).isEmpty();
    }

    @Test
    void confirmsNoCatalogVersionThatADeliveryPrecedes() {
        assertThat(pipeline.deliveries.confirmCatalogVersion(CATALOG_VERSION + 1))
                .isEqualTo(CATALOG_VERSION);

        finishDelivery(Delivery.Result.WRITTEN);

        assertThat(pipeline.deliveries.confirmCatalogVersion(CATALOG_VERSION + 1))
                .isEqualTo(CATALOG_VERSION + 1);
    }

    @Test
    void holdsReportBarrierForBidWithoutOutcome() {
        stream.chain.current.unreported.setBarrier();

        assertThat(stream.chain.current.unreported.isBarrierReported()).isFalse();
    }

    @Test
    void renewsExpiredDeliveryBeforeTheDeadline() {
        finishDelivery(Delivery.Result.EXPIRED);
        assertThat(deliveries).hasSize(2);

        finishDelivery(Delivery.Result.WRITTEN);
        assertThat(logRecords).hasSize(2).doesNotContain("void");
    }

    @Test
    void voidsExpiredDeliveryAfterTheDeadline() {
        advanceMillis((int) (DEADLINE_NANOS / 1_000_000));
        finishDelivery(Delivery.Result.EXPIRED);

        assertThat(answers).containsExactly("timeout");
        assertThat(logRecords).containsExactly("receipt 0", "void");
    }

    @Test
    void voidsExpiredDeliveryOfIsolatedBidder() {
        stream.isIsolated = true;
        finishDelivery(Delivery.Result.EXPIRED);

        assertThat(answers).containsExactly("unavailable");
        assertThat(logRecords).containsExactly("receipt 0", "void");
    }

    @Test
    void abortLeavesBidToItsWorkerButDoesNotRenewIt() {
        pipeline.abortRequests();
        assertThat(logRecords).containsExactly("receipt 0");

        finishDelivery(Delivery.Result.EXPIRED);

        assertThat(answers).containsExactly("unavailable");
        assertThat(logRecords).containsExactly("receipt 0", "void");
    }

    private void finishDelivery(Delivery.Result result) {
        deliveries.getLast().finish(result);
        advanceMillis(0);
    }
}
