package com.saltmarsh.node.bidder;

import com.saltmarsh.node.ProtocolDriver;
import com.saltmarsh.protocol.bidder.Bidder;
import com.saltmarsh.protocol.bidder.BidderCounters;
import com.saltmarsh.protocol.bidder.PricingResult;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Registers a bidder's metrics, which each scrape reads on its event loop. */
final class BidderMetrics {
    private final PrometheusRegistry registry;
    private final ProtocolDriver driver;

    BidderMetrics(PrometheusRegistry registry, ProtocolDriver driver) {
        this.registry = registry;
        this.driver = driver;
    }

    void addBidderMetrics(Bidder bidder, BooleanSupplier isReady) {
        BidderCounters counters = bidder.getCounters();
        addGauge("saltmarsh_bidder_ready", "1 if the bidder takes requests", () -> isReady.getAsBoolean() ? 1 : 0);
        addGauge(
                "saltmarsh_bidder_retained_offers",
                "Offers kept until the wallet and the backup have them",
                bidder::getRetainedOfferCount);
        addGauge(
                "saltmarsh_bidder_witnessed_offers",
                "Offers of other bidders that this one keeps as a witness",
                bidder::getWitnessedOfferCount);
        addGauge("saltmarsh_catalog_version", "The latest campaign revision on this node", bidder::getCatalogVersion);
        addGauge(
                "saltmarsh_bidder_utilization",
                "The share of the latest second that auctions took, the pricer included",
                counters::getUtilization);
        addCounter("saltmarsh_bidder_requests_total", "Requests that this bidder answered", counters::getRequestCount);
        addCounter(
                "saltmarsh_bidder_busy_seconds_total",
                "The elapsed time of auctions, the pricer included",
                () -> counters.getBusyNanos() / 1e9);
    }

    /** The counters exist without a pricer too, so that one set of alerts fits every cluster. */
    void addPricerMetrics(@Nullable PricerThread pricer, BidderCounters counters) {
        GaugeWithCallback.builder()
                .name("saltmarsh_bidder_pricer")
                .help("1 for the pricer that this bidder has loaded")
                .labelNames("name")
                .callback(gauge -> gauge.call(pricer == null ? 0 : 1, pricer == null ? "" : pricer.getName()))
                .register(registry);
        CounterWithCallback.builder()
                .name("saltmarsh_bidder_pricer_auctions_total")
                .help("Auctions that the pricer priced in time, in which it threw, or whose deadline passed first")
                .labelNames("result")
                .callback(counter -> {
                    for (PricingResult result : PricingResult.values()) {
                        counter.call(
                                driver.readState(() -> (double) counters.getPricingCount(result)),
                                result.name().toLowerCase(Locale.ROOT));
                    }
                })
                .register(registry);
        addCounter(
                "saltmarsh_bidder_pricer_invalid_prices_total",
                "Candidates that were declined, because the pricer's price was outside their limits",
                counters::getInvalidPriceCount);
        addCounter(
                "saltmarsh_bidder_pricer_hangs_total",
                "Instances of the pricer that were replaced, because a call did not return within a second",
                () -> pricer == null ? 0 : pricer.getHangCount());
    }

    private void addGauge(String name, String help, DoubleSupplier value) {
        driver.addGauge(registry, name, help, value);
    }

    private void addCounter(String name, String help, DoubleSupplier value) {
        CounterWithCallback.builder()
                .name(name)
                .help(help)
                .callback(counter -> counter.call(driver.readState(value::getAsDouble)))
                .register(registry);
    }
}
