package com.saltmarsh.simulator.cluster;

import com.saltmarsh.pricing.Auction;
import com.saltmarsh.pricing.BidPricer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A simulated bidder's pricer.
 *
 * @param workNanos the duration of each call
 * @param priceSetter the call's effect, at the end of that time
 */
public record PricerModel(String name, LongSupplier workNanos, Consumer<Auction> priceSetter) implements BidPricer {
    @Override
    public String getName() {
        return name;
    }

    @Override
    public void priceAuction(Auction auction) {
        priceSetter.accept(auction);
    }
}
