package com.saltmarsh.pricing;

/** A campaign that may bid on an impression. Prices are in micros for the impression: a CPM of 2.5 USD is 2,500. */
public final class Candidate {
    /** The value of {@link #getPriceMicros} after {@link #decline}. It is below every minimum price. */
    public static final long DECLINED = 0;

    /**
     * What a pricer cannot change.
     *
     * @param dealId empty in the open auction
     * @param builtInPriceMicros the price without a pricer: the larger of {@code bid_price_micros} and the floor
     * @param minPriceMicros the floor of the impression or the deal, and at least 1
     * @param maxPriceMicros the campaign's {@code max_bid_price_micros}. For a fixed-price deal, both limits are its price
     */
    public record Terms(
            String campaignId,
            String advertiserId,
            String creativeId,
            String dealId,
            long builtInPriceMicros,
            long minPriceMicros,
            long maxPriceMicros) {
        public boolean allowsPrice(long priceMicros) {
            return priceMicros >= minPriceMicros && priceMicros <= maxPriceMicros;
        }
    }

    private final Terms terms;
    private long priceMicros;

    public Candidate(Terms terms) {
        this.terms = terms;
        this.priceMicros = terms.builtInPriceMicros();
    }

    public Terms getTerms() {
        return terms;
    }

    public long getPriceMicros() {
        return priceMicros;
    }

    /** Sets the price that is ranked, funded and charged. One that the {@link Terms} do not allow declines the candidate. */
    public void setPriceMicros(long priceMicros) {
        this.priceMicros = priceMicros;
    }

    /** Excludes the campaign from this impression. */
    public void decline() {
        priceMicros = DECLINED;
    }
}
