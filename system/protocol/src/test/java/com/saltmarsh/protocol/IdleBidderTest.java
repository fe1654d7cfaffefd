package com.saltmarsh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.protocol.ledger.LedgerSnapshot;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdleBidderTest {
    private final InMemoryCluster cluster = new InMemoryCluster();

    @BeforeEach
    void startCluster() {
        cluster.startWallet(LedgerSnapshot.createEmpty());
        cluster.putCampaign("sale", 1000, 1_000_000);
        cluster.electWallet();
        cluster.startGateway();
        cluster.startBidder();
        cluster.runMillis(3000);
    }

    @Test
    void skipsTicksAndStillBids() {
        assertThat(LongStream.generate(this::runUntilNextPoll).limit(200).max().orElseThrow())
                .isGreaterThan(Timeouts.HEARTBEAT_NANOS);
        assertThat(cluster.sendRequest("sale")).isEqualTo("sale at 1000");
    }

    /** Only the bidder runs, and only at the times that it requests. Its sleep must not count as a local pause. */
    @Test
    void detectsSilentGatewayWithinStreamTimeout() {
        assertThat(cluster.bidder.isReady()).isTrue();
        cluster.events.clear();
        long deadlineNanos =
                cluster.clock.getNanos() + Timeouts.DEFAULT.streamTimeout().toNanos() + Ticker.IDLE_INTERVAL_NANOS;

        while (cluster.clock.getNanos() < deadlineNanos) {
            cluster.clock.advanceTime(Duration.ofNanos(cluster.bidder.poll()));
        }

        assertThat(cluster.events).contains(EventListener.Event.STREAM_ENDED);
    }

    private long runUntilNextPoll() {
        cluster.runMillis(1);
        return cluster.bidder.poll();
    }
}
