package com.saltmarsh.node.bidder;

import static org.assertj.core.api.Assertions.assertThat;

import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.BidPricer;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The health of a pricer that has had no request. */
@Timeout(30)
class PricerThreadTest {
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();

    @AfterEach
    void stopLoop() {
        loop.shutdownNow();
    }

    @Test
    void workingPricerBecomesHealthy() throws Exception {
        try (PricerThread pricer = startPricer(() -> {}, Duration.ofSeconds(30))) {
            waitUntil(pricer::isHealthy);

            assertThat(loop.submit(pricer::getHangCount).get()).isZero();
        }
    }

    @Test
    void throwingPricerIsUnhealthy() throws Exception {
        var called = new CountDownLatch(1);
        Runnable call = () -> {
            called.countDown();
            throw new NoClassDefFoundError("model");
        };
        try (PricerThread pricer = startPricer(call, Duration.ofSeconds(30))) {
            called.await();
            Thread.sleep(100);

            assertThat(loop.submit(pricer::isHealthy).get()).isFalse();
        }
    }

    @Test
    void hangingPricerIsUnhealthy() throws Exception {
        var semaphore = new Semaphore(0);
        try (PricerThread pricer = startPricer(semaphore::acquireUninterruptibly, Duration.ofMillis(20))) {
            waitUntil(() -> pricer.getHangCount() == PricerThread.MAX_ABANDONED_THREADS);

            assertThat(loop.submit(pricer::isHealthy).get()).isFalse();
        } finally {
            semaphore.release(PricerThread.MAX_ABANDONED_THREADS + 1);
        }
    }

    private PricerThread startPricer(Runnable call, Duration hangTimeout) {
        var pricer = new BidPricer() {
            @Override
            public String getName() {
                return "test";
            }

            @Override
            public void priceAuction(Auction auction) {
                call.run();
            }
        };
        return new PricerThread(() -> pricer, loop, loop, hangTimeout);
    }

    private void waitUntil(BooleanSupplier condition) throws Exception {
        while (!loop.submit(condition::getAsBoolean).get()) {
            Thread.sleep(5);
        }
    }
}
