package com.saltmarsh.pricing;

/**
 * A pricing model that runs inside each standalone bidder. Its jar names the implementation in {@code
 * META-INF/services/com.saltmarsh.pricing.BidPricer}, and the class needs a public constructor without parameters.
 *
 * <p>One thread calls an instance, so it needs no locks. A bidder may create several instances during its life: one for
 * its warm-up with generated requests, and a replacement for each that hangs.
 */
public interface BidPricer {
    /**
     * Returns the name that {@code saltmarsh wallet set-pricer} selects: 1 to 64 letters, digits, dots, hyphens and
     * underscores. All versions of a pricer return the same name, so that they can serve side by side.
     */
    String getName();

    /**
     * Sets the price of each candidate of {@code auction}, or declines it. A candidate that is left alone keeps its
     * built-in price.
     *
     * <p>The call counts against the request's deadline, which is 10 ms by default. If it throws or returns too late, the
     * request gets no bid from this bidder. A call is not a bid: a request can be priced twice, on two bidders, and its
     * winner may lack the money.
     */
    void priceAuction(Auction auction);
}
