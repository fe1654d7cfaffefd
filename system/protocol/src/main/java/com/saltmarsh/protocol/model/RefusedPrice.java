package com.saltmarsh.protocol.model;

/** The lowest price that a holder lacks the money for, in micros. It is negated if the campaign's schedule will release more. */
public final class RefusedPrice {
    /** The holder can pay the campaign's maximum price. */
    public static final long NONE = 0;
    /** The holder can pay nothing until more is released. From the wallet, it means that only refills bring that money. */
    public static final long THROTTLED = -1;

    private RefusedPrice() {}

    public static long computeRefusedPrice(long availableMicros, long maxPriceMicros) {
        return availableMicros >= maxPriceMicros ? NONE : Math.max(0, availableMicros) + 1;
    }

    public static boolean canPay(long refusedPriceMicros, long priceMicros) {
        return refusedPriceMicros == NONE || priceMicros < Math.abs(refusedPriceMicros);
    }

    /** Returns whether the campaign lacks budget, and not only released money. */
    public static boolean isExhausted(long refusedPriceMicros) {
        return refusedPriceMicros > 0;
    }
}
