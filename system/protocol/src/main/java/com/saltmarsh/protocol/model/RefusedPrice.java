package com.saltmarsh.protocol.model;

/** The lowest price that a holder lacks the money for, in micros. */
public final class RefusedPrice {
    /** The holder can pay the campaign's maximum price. */
    public static final long NONE = 0;

    private RefusedPrice() {}

    public static long computeRefusedPrice(long availableMicros, long maxPriceMicros) {
        return availableMicros >= maxPriceMicros ? NONE : Math.max(0, availableMicros) + 1;
    }

    public static boolean canPay(long refusedPriceMicros, long priceMicros) {
        return refusedPriceMicros == NONE || priceMicros < refusedPriceMicros;
    }
}
